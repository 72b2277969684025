# A list in `[settings]` crashed every Flower `client_fn`

**Who found it.** An independent test of the clients (ZB12).

**How it showed.** The site withdrew from every round, although its client never read that setting.

**The cause.** Flower allows only single values in the config of such a client, and only lists of one type in any other.

**The fix.** A setting that Flower's config cannot hold is left out of it, and the log says so. It is still in `context.run_config`.

**The test** is `test_a_list_among_the_settings_does_not_stop_a_flower_client`.

**The cost.** None.
