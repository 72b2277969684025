# An unchanged study of release 0.2.0 could be neither started nor amended

**Who found it.** An independent test of the upgrade (M1).

**How it showed.** For a first model with batch normalization under numbered names, `study start` and `study amend` said that the model was not the signed one.

**The cause.** Since 0.3.0, preparing a first model notes its running statistics in its header. Release 0.2.0 signed the file without that note.

**The fix.** For a charter of those two releases, which look alike, both commands use the file without the note if that has the signed hash.

**The tests.** `a_first_model_with_unnamed_statistics_is_prepared_as_its_charters_release_did`, in `cargo test --workspace --test old_charters`.

**The cost.** The first model of such a charter is hashed once more.
