# A misplaced policy was ignored, and a study with "policy" in its name disabled the kit

**Who found it.** Our own check of the promises (K32), and an independent test of the clients (C8).

**How it showed.** With its rules in a subfolder of the kit, or in UTF-16 under another name, a hospital approved a study that they forbid. And after approving `sepsis-policy`, every agent of the kit refused to start, because `approved-sepsis-policy` seemed to be a misnamed policy.

**The cause.** The search looked at one folder and one encoding, and took any name with the word.

**The fix.** It reads only a file's ASCII bytes, which covers both encodings. It looks three folders deep, and at `policy.toml` beside a kit that has none. The kit's own files and signed documents do not count for their names alone. In a subfolder, a file counts only if it sets a rule, since other programs' files may lie there. A policy anywhere else on the machine cannot be found, and `approve` prints the rules that hold.

**The tests.** `test_rules_under_another_name_stop_the_approval_and_the_agent` and `test_a_study_may_have_the_word_policy_in_its_name`, in `make pytest/hospital`.

**The cost.** An agent with such a stray file stops at its next start, and names it. Beside a real policy, folders called `old` or `backup` are passed over.
