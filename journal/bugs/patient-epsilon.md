# The epsilon for patients was false by default

**How it showed** (findings V6 and K18). With no crafted model, one long stay used up a round's time, so other patients were left out. That moved the site's sum from 100 clips to 66, where epsilon allows for a change of 1.

**The causes.** The limit on each patient's time, `seconds_each`, was optional, and our own example did not set it. It did not cover the clipping, which took 8 ms for 2 million values. And the package only warned if the patients did not fit,
and compared them with this round's time, although a coordinator can cut any round to the charter's `least_training_s`.

**The fix.** `seconds_each` is required, and covers the gradient, its clipping and its addition to the sum. The agent tells the trainer the least training time. If all patients at their limits do not fit into four fifths of it, with an allowance for the package's own calls,
the agent stops before its first upload and says how much time they need. That depends on no model. An update counts only if the trainer says that it limited each patient's time, so an older package's update is replaced by zeros. The example sets a limit.

**The tests.** The first five in `make pytest/true_epsilon`.

**The cost.** Scripts must pass `seconds_each`, and trainers in other languages must send `time_limited`. That breaks the promise that older trainers go on working, for these studies alone. Rounds must be long enough for the worst case:
the example's test needs 3 s for its largest hospital, where it had 1 s. A patient whose process is paused by a busy machine counts as zero in that round.

The limit was at first an interruption, as below. That could not stop [one long call into native code](long-native-calls.md), so each patient now has a process of its own, at a further cost.

**The independent attack** found that the limit interrupted a patient only once. A bare `except:` in the gradient swallowed that, and the patient then ran without a limit.
The test is `test_a_gradient_that_catches_everything_is_stopped_all_the_same`.
The fix had also caused a worse bug. The package's check for masked arrays made NumPy import a module within the first patient's time. If that took longer than `seconds_each`, it was interrupted and began again for each patient, so the site sent zeros in every round.
The test of a membership attack failed in that way on a busy machine. PyTorch's first gradient imports modules too. Both are now loaded beforehand, and the test is `test_the_package_imports_nothing_within_a_patients_time`.
The attack also showed that [the agent's refusal depends on the number of patients](refusal-shows-patient-count.md).

**A second attack** showed that [an interruption could switch PyTorch's gradients off](interruption-stops-gradients.md) for all later patients.
