"""The trainer as a FLARE Executor."""

# mypy: allow-subclassing-any

from nvflare.apis.dxo import DXO, DataKind, from_shareable
from nvflare.apis.executor import Executor
from nvflare.apis.fl_context import FLContext
from nvflare.apis.shareable import Shareable
from nvflare.apis.signal import Signal

from work import Work


class Trainer(Executor):
    """It avoids the Client API, which polls every half second."""

    def execute(
        self, task_name: str, shareable: Shareable, fl_ctx: FLContext, abort_signal: Signal
    ) -> Shareable:
        work, site = Work.of_this_process(), int(fl_ctx.get_identity_name().removeprefix("site-"))
        weights = from_shareable(shareable).data
        work.train(weights, site, shareable.get_header("current_round"))
        return DXO(
            DataKind.WEIGHTS, weights, meta={"NUM_STEPS_CURRENT_ROUND": work.samples(site)}
        ).to_shareable()
