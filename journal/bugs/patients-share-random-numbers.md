# A trainer's own random generator gave every patient the same numbers

**Who found it.** An independent test of the clients (ZD3).

**How it showed.** With the patient as the unit, `gradient` drew its dropout from a `np.random.default_rng(0)`. Seven of twenty weights were never trained.

**The cause.** Each patient's process is a fork, so the generator never advanced. Only the global generators got new seeds.

**The fix.** In each round, the package finds the generators of Python, NumPy and PyTorch among the process's objects, and each fork seeds them anew. Seeding counts against a patient's time, so it must not grow with the number of patients. With over 32 generators, only the global ones are seeded and the site warns. The manual says that, and that other libraries' generators must be made inside `gradient`.

**The test** is `test_so_it_does_from_a_generator_of_the_scripts_own`, in [`test_true_epsilon.py`](../../python/tests/test_true_epsilon.py).

**The cost.** About 0.1 s in each round with PyTorch loaded, and 0.5 ms for each patient.

**In 0.6.0** we found more state that a fork copies: the `SeedSequence` behind `spawn`, which gave one distinct number among 20 gradients, the spare normal value of a `RandomState`, subclasses, objects hidden by `gc.freeze`, and PyTorch's generators in a long list or in a container that the collector does not track. All get new seeds now, and a script with over 32 generators is refused, where it had only a warning. The tests are in [`test_seeds.py`](../../python/tests/test_seeds.py).
