# An exported folder loaded rounded, or not at all

**Who found it.** Independent tests of the libraries' behaviour (X3), of public bug reports (E9) and of a clinical project (U14).

**How it showed.** A float32 result loaded as bfloat16, with 68% of its weights untrained. A Sentence Transformers folder lacked `1_Pooling`.

**The cause.** `config.json` was copied as it was, and so was only the top folder.

**The fix.** Each `dtype` in the configuration that cannot hold the version's weights is widened, and one is added if the weights' types are mixed. The text is edited, because some published configurations hold `Infinity`.
The folders that `modules.json` names are copied whole, as are the settings in folders of tokenizers and chat templates. Other subfolders stay behind, since they hold old weights or a trial's keys. A list that keeps the network itself in a subfolder is refused.

**The test** is `test_a_folder_like_the_original_keeps_its_modules_and_loads_in_the_versions_type`.

**The cost.** A network with float32 and bfloat16 tensors now loads in float32, unless the script asks for another type.
