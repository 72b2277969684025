# A tie with one frozen or local name stopped the learning

**How it showed.** Independent tests of the clients (C1) and of the round (W5) tied a head to an embedding, and froze only one of the names. The versions took the two apart, and `load_state_dict` then overwrote the trained embedding with the frozen head in every round. Nothing warned.
With one name local, the sites withdrew from every round after the first.

**The cause.** A step sees only the averaged tensors, so it passed over a tie whose other name was not among them. Nothing compared the kinds of tied names.

**The fix.** `study sign` refuses a tie whose names are of different kinds, and names both. We did not extend a pattern to the other name, since the file does not say which of the two the author meant, and the charter promises that a frozen tensor never changes.

A study that 0.4.0 signed with such a tie has no right result if the tensor moves. So a node does not start it, and if it is running, a site that moves the tensor withdraws with the same message. At first every site withdrew, which stopped sound studies that had frozen the whole layer, as an independent test of the upgrade found (S4). With noise that is still so, since a withdrawal may not depend on the training. Its file can still be read, so the operator can amend or stop it.

**The tests** are `a_tie_is_signed_only_if_both_its_names_are_of_one_kind` in [`first_model.rs`](../../crates/core/protocol/tests/first_model.rs), and `a_site_sends_no_update_that_moves_a_tie_with_one_frozen_name` in [the agent's `tensors.rs`](../../crates/apps/site/tests/agent/tensors.rs).

**The cost.** Such a running study must be signed anew.
