# An admission displaced another hospital, and old admissions undid renewals

**Who found it.** Independent tests of the commands (T4), of the operator's tools (O5) and of a record of clients (P6).

**How it showed.** A second hospital asked for a name in use. It was admitted with its confirmed key, the first hospital was shut out for good, and the newcomer fetched the model of a study with a closed list of sites. And the guide's `roster add admissions`, run for one more hospital, put every earlier site's expired first membership back, so the study stopped.

**The cause.** The roster takes any membership that the root has signed, and both commands passed on whatever they were given. `alliance admit` looked at its record only for a folder of requests without keys.

**The fix.** `alliance admit` gives a known name to another key only with `--new-key NAME`. The root's record can be missing, so `roster add` also refuses another key for a site that is not revoked. It reads the roster from a node that is known to be current, and leaves out an admission that ends earlier than the site's membership, unless it is given `--shorten`.

We considered a rule in the ledger that keeps the later end. Nothing could then shorten a membership that was granted too long by mistake, short of revoking its key. So the ledger still obeys an explicit order, and a program that calls the API itself gets no such check.

**The tests.** `test_a_second_key_takes_a_members_name_only_if_the_root_and_the_operator_say_so` and `test_an_old_admission_undoes_no_renewal`, in `make pytest/consent`.

**The cost.** Replacing a site's key takes one more option, and a revocation first. `roster add` makes two more requests.
