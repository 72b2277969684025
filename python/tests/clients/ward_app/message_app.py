"""A client for Flower's Message API, in the manner of its PyTorch quick start."""

from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from ward_app import task

app = ClientApp()


def prepare(msg: Message, context: Context):
    net = task.Net()
    net.load_state_dict(msg.content["arrays"].to_torch_state_dict())
    return net, task.load_data(context.node_config["partition-id"], context.run_config["batch-size"])


@app.train()
def train(msg: Message, context: Context):
    net, loader = prepare(msg, context)
    task.train(net, loader, task.make_optimizer(net, msg.content["config"]["lr"]))
    metrics = MetricRecord({"train_loss": 0.0, "num-examples": len(loader.dataset)})
    return Message(RecordDict({"arrays": ArrayRecord(net.state_dict()), "metrics": metrics}), reply_to=msg)


@app.evaluate()
def evaluate(msg: Message, context: Context):
    net, loader = prepare(msg, context)
    loss, accuracy = task.score(net, loader)
    metrics = MetricRecord({"eval_loss": loss, "eval_acc": accuracy, "num-examples": len(loader.dataset)})
    return Message(RecordDict({"metrics": metrics}), reply_to=msg)
