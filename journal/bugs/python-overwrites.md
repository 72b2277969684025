# The Python package destroyed earlier files

**Who found it.** An independent test of what commands overwrite (T11).

**How it showed.** Saving memory-mapped weights to their own file left 0 bytes. A failed write left a part of a model. `write_study` replaced another study's first model.

**The cause.** Five places opened their target for writing.

**The fix.** All use `_writing.replacing`, which writes a draft, syncs it and renames it, through a link too. It replaces only a file of the same kind, so a mistyped name spares a key or a charter.
`write_study` replaces neither a different first model nor a study file that a person wrote.

**The tests** are in `test_written_files.py`.

**The cost.** A script that writes different first models into one folder must use a folder for each, or delete the file.
