# A crafted model that makes a trainer late

## The problem

With the patient as the unit, a trainer that runs out of time sends the patients that it has done. So one slow patient displaces others, and moves the sum by more than the one clip that epsilon allows for.
[An independent review](attacking-the-noise.md#a-crafted-model-makes-a-trainer-late) crafted a model that makes subnormal numbers, and the documents then told each trainer to flush them. Our own NumPy example did not.

## Flushing subnormals

`wardround.connect` now does it. `python examples/sepsis/private_slow_model.py` gave this in three runs on a busy Xeon:

| | Slowdown | The sum without the target, in clips | With it |
|---|---|---|---|
| Before | 11 times | 15.7, 15.8, 15.5 | 11.2, 12.8, 11.0 |
| Flushed | none | 18.0 in each | 18.1 in each |

The review took NumPy to have no way to do it. The C library's `fesetenv` does it for one thread. The hard part is the other threads: OpenBLAS starts its workers when NumPy is imported, and they keep their own setting.
The agent cannot set it before the trainer starts, because `exec` resets it. So the package holds the libraries to one thread, with `threadpoolctl`. That slows a large model's gradients on a processor, by a factor that we have not measured.
The test multiplies matrices that are large enough for those workers. The bits for Arm are from its manual and have not been run, so the package checks their effect and warns if there is none.

## Making lateness cost only one patient

That needs a limit on each patient's time, so that no patient can use another's. These were weighed by arithmetic, and only the last was built.

| Rule | Verdict |
|---|---|
| Each patient gets the round's time over the number of patients | One more patient shortens every limit. A model that puts all patients at the limit then drops many at once, which is worse than before. |
| The same, with that number rounded up to a power of two | The same happens at a hospital with exactly 256 patients. |
| A gradient fades out as its patient nears that limit | One patient still moves the sum by 1 + 1/ln(R) clips if the fading spans a factor R, or 1.7 for R = 4. It also fades honest long stays. |
| The whole sum fades out as the deadline nears | In the example one patient would move it by about 6 clips. |
| Charge more, or stop, after a late round | Whether the site stops then depends on one patient, and shows for certain. |
| **The hospital names a constant limit, `seconds_each`** | Chosen. It depends on no record, so a slow patient changes only its own part. |

It is off by default. No constant suits every model. We thought that after the flush an ordinary network does not need it, but [a later review](last-attack.md#flushing-does-not-stop-every-slow-model) showed that it does. It interrupts with a signal, so it cannot cut one long call into native code short.
A process for each patient could be killed, but CUDA does not survive a fork.
