# Running Flower's and NVIDIA FLARE's clients unchanged

## The problem

Our Flower adapter took only a `NumPyClient`. A review found that 30 of Flower's examples use the Message API and 4 use `NumPyClient`, and that the current quick start failed with a `TypeError`
that did not say why. FLARE's `hello-pt` had no adapter at all.

## Use the real packages

A stand-in module called `flwr` or `nvflare` would need no installation, but we would have to follow two moving APIs for ever. So the adapters build real Flower messages and call the real `ClientApp`,
which also runs its mods, and they put an object where FLARE's own executor puts one. The price is five names that those projects do not promise to keep: `ClientApp._call`, `_registered_funcs` and `_mods`,
and FLARE's `InProcessClientAPI` and `context_dict`. One message with both of Flower's layouts would avoid the first, but mods such as `LocalDpMod` expect exactly one record of arrays.

The tests compare each client's update with plain PyTorch, to 1e-6, and a study on real nodes with plain federated averaging. The clients are our own, in the manner of the quick starts.
The quick starts themselves download CIFAR-10, which tests must not do.

## A FLARE script is run anew in each round

`hello-pt` builds SGD with momentum before its loop. [A crafted model can steer such state](../docs/guides/models.md#pytorch), and the user who brings that script will not have read our warning.
We built both ways, and gave `python/tests/clients/flare_client.py` a model multiplied by 1,000 and then the genuine one:

| | L2 norm of the genuine round's update | The same after the crafted round | Median time of a round |
|---|---|---|---|
| One run for the whole study, FLARE's default | 3.06 | 675 | 3.4 ms |
| A run for each round, in the same process | 3.06 | 3.06 | 4.7 ms |

A run for each round is the default. Imports stay loaded, so it is cheap unless the script loads large data at its top. `--launch-once` keeps the other way for such scripts.
For the same reason, Flower's `context.state` starts each round empty.

## The site's weight stays an argument

Both frameworks return the number of examples with the update, but a site declares its weight before it trains. Using the count from the round before would leave the first round unweighted, and would let
a value that may depend on the model reach the coordinator unmasked. So `--samples` is required, and the Flower adapter warns if the client counts differently.

## One more environment, without a second PyTorch

The test environment takes 5.9 GB, nearly all of it PyTorch. Flower, FLARE and Jupyter share a second one that sees the first through a `.pth` file. It takes 338 MB and 44 s to install,
and replaces Flower's own of 303 MB. FLARE in an environment of its own would have added 242 MB. The new tests take about a minute of one core.
