# A proxy's address that could not be read was bypassed, and nodes sent Raft through `HTTPS_PROXY`

## How it showed

A review (R9) put a `#` in a proxy's password. The agent warned, connected directly, and `doctor` said that the route was fine. Another (A21) saw that nodes use the same client, so a server's general `HTTPS_PROXY` carried all their calls to each other.

## The cause

The address went to the HTTP library, and an error there was taken to mean "no proxy". The library also accepts too much: in `http://mercy:80#x@proxy`, it takes the user's name for the host.

## The fix

We parse the address once, and accept only `http://` with nothing after the port. A call that would need an unreadable proxy fails, and the commands check that at their start, so that the message comes at once. The message leaves out the value, which holds a password.
A test tries every printable character in the password.

Failing for any unreadable `HTTPS_PROXY` would have been simpler. But a laptop with a SOCKS proxy could then no longer run `wardround dev`, so loopback and the hosts in `NO_PROXY` still work.

Nodes now pass over `HTTPS_PROXY` for their calls to each other, and obey only `WARDROUND_PROXY`. The archive's calls to S3 still use `HTTPS_PROXY`, which is what it is set for.
