# Hugging Face folders in and out, and frozen tensors of any type

## The problem

A study took one safetensors file and gave one back. Most pretrained networks are folders, often in shards, and their users expect `from_pretrained` to load the result. A base in FP8, or with a complex buffer, was refused even when it was frozen, with advice that would have lost its imaginary part.

## Decisions

**Shards are joined where the first model is read.** Nodes, charters and sites still know one file. The joined file does not depend on how the tensors were divided. A folder with both `model.safetensors` and an index is refused, since either may be left over from an earlier save. A shard may be a link that leads anywhere, because every file in a hub's cache is one. Only the names in the index must stay inside the folder.

**Tied names come from the trainer's network.** A folder has a tied weight under one name, and records the others nowhere. So a strict `load_state_dict(task.state_dict())` cannot work.

| Option | Result |
|---|---|
| Guess `lm_head.weight` from the configuration | Not built. The names differ by architecture, and the copy would be uploaded too. |
| Tell people to pass `strict=False` | It also hides every real mismatch, and a site would then train from its own weights. |
| `task.state_dict(model)` adds the names that share memory in that network | Chosen. `submit` skips the same names, and any other unknown name is still refused. |

**The result is one file in a new folder.** A model has at most 4 GiB, so it needs no shards. The key `format`, which Transformers 4 wants, is added to the header as it arrives, and the rest is streamed. The other files are copied by a list of extensions, so that the old weights in another format cannot come along. An existing folder is never written to, since it may be the original.

**The other types are one new variant, `DType::Opaque`, at the end.** A layout's digest has a type's position, so no existing digest changes. Signing, the node that starts a study and the agent each check that such a tensor is frozen. In Python it is an array of raw bytes whose field is named for the type. Plain `uint8` would have lost the type on the way to `save_model`, and would have allowed arithmetic on the bits. Nothing looks for NaN in these tensors.

## Measurements

These are single runs with DistilGPT2, in a test build, on 32 cores with a load of about 100. The hub's folder has 353 MB. Saved again in four shards it has 328 MB.

| Step | Time | Peak memory |
|---|---|---|
| `study sign`, from the hub's folder | 3.9 s | 693 MB |
| `study sign`, from the shards | 2.1 s | 649 MB |
| `model get` of the joined shards | 2.1 s | 28 MB |
| `model get --like` of the same | 1.1 s | 31 MB |
| `dev` with three sites, two rounds and 4.7 million trained values | 52 s | not measured |

`from_pretrained` loaded what `dev` left with no missing or unexpected key, and with its head tied. The loss on the training sentence fell from 5.196 to 5.078. Signing holds the model twice, as it already did for frozen tensors. Only Transformers 5 was tried, and neither PEFT nor Diffusers.

## Changed tests

- `other_common_files_are_named` expected an index to be refused as an index. An index is now read, so the test expects it to name its missing shard.
- `bad_models_are_refused_by_name` expected parsing to refuse FP8. It now expects the check of a study's terms to refuse it by name, since it is not frozen.
