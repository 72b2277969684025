# Frozen tensors, and tensors that stay at a site

**Problem.** A review by a new user tuned a LoRA adapter of 0.42 MB, and each site sent 10.5 MB a round: the frozen base went up as masked zeros.
The same review found no way to keep batch normalization at a site, as FedBN does. And a ResNet under the guide's `max_abs_update = 1.0` had its running statistics cut. Since then a site withdraws in that case, so such a study saved nothing at all.

Only the chosen designs were built. The other options were judged by reasoning, and have no figures.

## What is uploaded

| Option | Verdict |
|---|---|
| Tell users to make the adapter alone the study's model | It needs no code, and is still the way for a base above 4 GiB. But nothing then delivers the base or checks that all sites have the same, and a `state_dict` no longer loads as it is. |
| Let the trainer say what it left unchanged | The upload's length would depend on the trainer, and so on the records. All sites must also send the same length. |
| Teach the encoding, the optimizer and compact steps to skip a tensor | Three loops with a special case each, in the code that is hardest to check. |
| **The charter names the tensors, and a round works on a view of the model without them** | Chosen. `Model::only` shares the file's bytes and lists fewer tensors. The encoding, the optimizer, compact steps and the noise were not changed. |

The patterns are signed, since they decide what a site uploads. The charter also signs the whole layout, so a coordinator cannot rename a tensor from local to averaged.

## What is downloaded

The first idea was to leave frozen tensors out of compact steps. That is not enough: nodes keep only the newest step, so a site that misses one round or reboots would fetch the whole base again.

| Option | Verdict |
|---|---|
| Two files, a base and versions that hold only the rest | The cheapest for the nodes' disks. But `model get`, `--validate`, backups, the archive and restores would all have to join or carry two files, and a version's hash would no longer be that of the model that a user gets. |
| A new request for some tensors of a version | The node must parse the model, and the site needs a second way to resume. |
| **Put the frozen tensors first in the file** | Chosen. Downloads could already start at an offset. A site keeps the first `fixed_bytes` of any version, and asks for the rest. The API and the nodes' serving code were not changed. |

The kept bytes need no checksum, because the whole must match the version's hash. If it does not, the site fetches everything and mends its copy. A first download that outlasts its round goes on where it was.
The costs: version 0 is a rewritten file, nodes store and replicate each version whole, and both sides hash the whole file in each round.

## Local tensors

The agent stores them, not the Python package. So they work for trainers in any language and for Flower's clients, and the trainer needs no access to the state folder. The trainer's protocol does not know of them: the agent puts the site's values into the model, and takes their change out of the update.

They are stored under the version that they go with. With a single file, a repeated round would train them twice, and a site's second update for a version would differ from its first for no good reason.
Training that exceeds `max_abs_update` is not stored, or one diverged round would stay with the site for good.

They are state that depends on the model, which the guide otherwise forbids: a coordinator that lies can spoil them with a crafted model. That is inherent in FedBN, so `approve` says it.
With the patient as the unit of differential privacy they are refused, because one patient would reach every other's gradient through them. With the hospital as the unit the whole update is clipped, whatever it depends on.

## Batch normalization

Giving running statistics a wide limit by default would have made `max_abs_update = 1.0` untrue, and hidden the real limit from the hospital that approves it. So `init` writes the two patterns out, and they alone may match no tensor.

## Measured

Bytes of one site in `examples/lora`, counted by a proxy with TLS, keys and shares included (`pytest -s python/tests/test_models.py -k lora`). The model has 10,841,180 bytes and the adapter 327,680.

| Each round | Bytes | Against the adapter |
|---|---|---|
| Up | 680,486 | 2.08 |
| Down, after the first round | 345,199 | 1.05 |

**The upload is twice the adapter, not once.** Up to 2^20 trained values [take two words each](one-bound.md), which spares small studies the repeats that packing caused. We kept that. Without `trainable`, this model's 2.7 million values would take at least 10.8 MB.

These ran once under `wardround dev`, on made-up records. The ResNets used the study that `init` writes, with only `rounds` changed.

| Model | Result |
|---|---|
| A Llama of 3.2M parameters in bfloat16 with PEFT 0.22, `trainable = ["*lora_*"]` | The loss fell from 7.66 to 5.73 in four rounds. The trainer submitted its whole `state_dict`. |
| torchvision's ResNet-18, with inputs of a deviation of 60 to 84 | 10 versions in 10 rounds, and a held-out accuracy of 0.985. A `running_var` moved by 225 in one round. |
| torchvision's ResNet-50 | 5 versions in 5 rounds. Its 15 steps at each site were too few to learn anything (0.27 of four classes), so this shows only that the averaging is right. |

Against plain averaging in float64, the median tensor's step was off by 3e-7 in ResNet-18 and 2e-7 in ResNet-50. Three of 102 tensors and eight of 267 were off by more than 1e-3, at most 3.6e-3.
Their error was at most a third of float32's own spacing. They are such as BatchNorm's scales, which lie near 1 and barely move, so this is the rounding that [the promise](../spec/encoding.md#the-promise) excepts.

**Wrong guesses.** The test first expected `num_batches_tracked` to be the rounded mean. It can be one off, since integers get the encoding's noise too.
Both ResNets also set off the warning about updates of few distinct values, in a `running_var`, whose channels all decay from 1 at nearly the same rate. The agent warns only once, so that false alarm could hide a true one. Running statistics are now left out of that check.
