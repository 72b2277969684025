# The soak test

## The problem

A study must run for weeks without an operator. Each fault had a test of its own, but nothing played them together, hundreds of times, on nodes that serve several studies.
`wardround sim scenarios/soak.toml` does that on real processes, and checks every saved step.
