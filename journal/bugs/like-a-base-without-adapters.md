# `model get --like` wrote a PEFT network as its base

**Who found it.** An independent test of the clients (ZB4).

**How it showed.** The command succeeded, and `from_pretrained` then drew every tensor at random.

**The cause.** PEFT puts `base_model.model.` before every name, and the base's configuration knows none of those.

**The fix.** Such a version is refused unless the folder is an adapter's. It is also refused if it has whole modules that PEFT saves, such as a classifier, since PEFT loads those only under other names (QG6).
A later test (ZC16) got past that with an injected adapter, an adapter with a name of its own, and prompt tuning. So a version must now have every tensor of the folder's adapter, and no injected layer if the folder is a base. A base's own names are not compared, since the libraries rename tensors as they load them.

**The tests** are `test_a_peft_network_is_not_written_like_its_base` and the next.

**The cost.** None.
