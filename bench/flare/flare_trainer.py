"""The trainer for FLARE's Client API."""

import nvflare.client as flare

from work import Work

flare.init()
work, site = Work.of_this_process(), int(flare.get_site_name().removeprefix("site-"))
while flare.is_running():
    model = flare.receive()
    work.train(model.params, site, model.current_round)
    flare.send(flare.FLModel(params=model.params, meta={"NUM_STEPS_CURRENT_ROUND": work.samples(site)}))
    del model
