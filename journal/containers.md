# Containers

The image had never been built, and hospitals that train on images mostly run containers. We had no Docker engine and no registry of images.

Podman 4.3 builds without a daemon, and Docker's client and Compose can drive it. Debian 12 from `debootstrap` stood in for the Python, Rust and HAProxy images. So the Dockerfile's own steps ran unchanged, but with Python 3.11 and HAProxy 2.6.
The build took 46 CPU-minutes, and the image has 175 MB beyond its base.

**Nothing in the product had to change.** The Compose commands worked as printed. An agent in a container with no capabilities found namespaces forbidden, and confined its trainer with Landlock. A study under `wardround dev` whose trainers were started by `docker run -i` gave the right model too.

The machine allowed 20,000 open files, so we lowered the Compose file's 65,536 for the trial. Podman's `crun` does not support that machine's mixed control groups, so we used `runc`.

**A killed container is a silent failure.** Its address disappears, so nobody gets a reset. In one run the round in which the leader was killed took 11 s, beside 1.2 s for the others.

We wrote no manifests for Kubernetes, since we could not try them. `python/tests/in_containers.py` is the test.

## GPUs

`python/tests/on_a_gpu.py` trains signed code under each method of confinement, with data workers and with NCCL. No GPU was free in any of our tries, so it has never run on one. Three of its 14 cases passed on processors, with the calls to CUDA taken out.
