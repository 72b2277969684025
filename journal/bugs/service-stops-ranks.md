# The site's service stopped every trainer with several ranks

**Who found it.** An independent check of what the code assumes about its system (X1, X13).

**How it showed.** Under the shipped unit, `init_process_group` failed with "Address family not supported by protocol", and the site never came online.

**The cause.** Gloo lists the network interfaces through a netlink socket, which the unit forbade. By reading, `ProtectClock=yes` also closes a GPU on systemd before 252.

**The fix.** The unit allows `AF_NETLINK`, and drops `ProtectClock`, since its empty set of capabilities and its filter of system calls protect the clock already. No GPU was tried.

**The tests.** `test_the_service_lets_a_trainer_list_the_network_interfaces`, in `make pytest/deployment`.

**The cost.** The trainer can read the machine's routes and interfaces.
