# Scaling an update that the time box cut short

**We built it, and did not keep it.** It hides one cut, and not two running, and the imaging example learned less with it. [The leak stays listed](bugs/one-site-trains-otherwise.md).

## The problem

Teams hide an absence, but not a change at one site. If the box stops one trainer early while the others do as before, two steps differ by the work that it left undone.
A review showed that at a cosine of 0.998, with a trainer that only imitated a cut. In [our scene](../python/tests/test_cut_short.py) the box really stops one of five sites after four of its ten batches. Another hospital then gets its update at 0.992.
That is the worst case, since every version has the same batches. With the examples' own training, and the same batches in both steps, the difference has a cosine of 0.82 to 0.88 with the site's whole update.

## What we built

The commit "site: scale an update that the time box cut short to the last whole one" has it. The agent remembered the length of its last whole update's trained tensors. If `should_stop` had ended a training, it lengthened those tensors to match, but took no value past half its limit. It left buffers alone, and studies with named sums.

| On real processes | Plain | Scaled |
|---|--:|--:|
| The box stops a site once | 0.992 | Below the scene's limit of 0.9 |
| It stops the site in two versions running | Not run | 1.000 |
| The trainer stops by `time_left`, so the agent is not told | Not run | 0.992 |

With the examples' training, scaling brought the cosine from 0.82 to 0.88 down to 0.26 to 0.32. What is left is still made of that site's records alone: it is the contrast between its first batches and the rest.

## What it costs

[`bench/cut_short.py`](../bench/cut_short.py) simulates the averaging, with every site counted and no clip. *Busy* stops three trainings in ten at a random place. *One slows* has one site do a tenth of its work from the second version on. *The tail* is the brief's, under a box of twice the median.

**Our first guess was that any earlier whole update would do as the measure.** With a constant learning rate it seemed so. On the real sepsis records, with 5 and 12 sites and eight seeds, the mean AUROC moved by at most 0.0005 in every case.
Then we let the updates shrink along a cosine, with five sites and four seeds:

| The measure is a whole update of | Busy | The tail | One slows | The longest scaled update, in medians |
|---|--:|--:|--:|--:|
| No scaling | 0.8276 | 0.8290 | 0.8265 | |
| The version before | 0.8285 | 0.8293 | 0.8266 | 5 |
| The last three versions | 0.8289 | 0.8293 | 0.8267 | 8 |
| Any version | 0.8286 | 0.8291 | **0.8211** | **442** |

A stale length makes the site dwarf the others, which harms the model and [shows the site anyway](bugs/large-update-shows.md). So we took only the version before. That covered 69% of the cuts when busy, 46% in the tail, and 3% of those of a site that slows for good.

The imaging example tunes a ViT-B with AdamW at four sites for five rounds. We ran it with bfloat16 arithmetic and three seeds:

| | Loss, plain | Loss, scaled | Accuracy, plain | Accuracy, scaled |
|---|--:|--:|---|---|
| Busy | 0.163 | 0.207 | 95.2, 94.7 and 94.0% | 94.7, 91.7 and 94.7% |
| One slows | 0.204 | 0.239 | 92.4, 93.7 and 93.5% | 91.7, 94.2 and 90.9% |

Four of the six pairs are worse, and the mean falls by 0.9 points in both cases. Two runs of that study can differ by two points, so this does not prove a loss. But it does not show that nothing is lost, which was the condition. A likely cause is that Adam's first steps are little more than signs, which scaling then magnifies.

## Why it lost

It would have ended the plain promise that a step is the weighted mean of what the trainers submitted. In return it hides only a cut that follows a whole update, and a slow site is mostly slow for many versions.

Nothing else read whether a training was cut short. So the trainer's note `cut_short` is gone, and so is the package's guess from how a script used `time_left`, which is a plain `float` again. An agent ignores the note of an older trainer.
