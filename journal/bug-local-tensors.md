# Local tensors survive a restore, and lose digits

**This bug is open.**

**How it shows.** An independent review found both. After `study restore`, the shared weights went back to version 1, but a local tensor kept its diverged value of 1,004 (A5). A local 123456789012 came back as 123456790529, and 1e-9 as 0 (A13).

**The cause.** A restored version gets a new, higher number, and a site loads its newest file of local tensors up to that number. Local tensors go from the trainer to the agent as float32 differences.

**The planned fix.** The invitation will carry the number of the last restored version, and a site will ignore its files up to that. The trainer will send the bytes of its local tensors.

**The tests.** The first two tests in [`test_open_steps.py`](../python/tests/test_open_steps.py).
