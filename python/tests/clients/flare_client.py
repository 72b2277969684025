"""A client for NVIDIA FLARE's Client API, in the manner of its hello-pt. It knows nothing of wardround.

As there, the model and the optimizer are built once, before the loop.
"""

import argparse

import nvflare.client as flare
from nvflare.client.tracking import SummaryWriter
from ward_app import task


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--batch_size", type=int, default=16)
    arguments = parser.parse_args()
    net = task.Net()
    optimizer = task.make_optimizer(net, lr=0.05)

    flare.init()
    site = flare.system_info()["site_name"]
    loader = task.load_data(int(site.removeprefix("site-")), arguments.batch_size)
    writer = SummaryWriter()

    while flare.is_running():
        received = flare.receive()
        net.load_state_dict(received.params)
        loss, accuracy = task.score(net, loader)
        metrics = {"accuracy": accuracy, "val_loss": loss}
        if flare.is_evaluate():
            flare.send(flare.FLModel(metrics=metrics))
            continue
        task.train(net, loader, optimizer)
        writer.add_scalar(tag="accuracy", scalar=accuracy, global_step=received.current_round)
        meta = {"NUM_STEPS_CURRENT_ROUND": len(loader)}
        flare.send(flare.FLModel(params=net.cpu().state_dict(), metrics=metrics, meta=meta))


if __name__ == "__main__":
    main()
