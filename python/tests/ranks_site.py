"""One step of gradient descent on two ranks, in the guide's loop: `ranks_site.py FRAMEWORK`."""

import sys

import torch

import wardround

RECORDS = [{"x": torch.tensor([1.0, index, index**2 / 4]), "y": float(index % 3)} for index in range(4)]
RATE = 0.01


class Net(torch.nn.Linear):
    def __init__(self):
        super().__init__(3, 1)

    def forward(self, x, y):
        return {"loss": (super().forward(x)[:, 0] - y).square().mean()}


def step(model, records):
    optimizer = torch.optim.SGD(model.parameters(), RATE)
    optimizer.zero_grad()
    model(**torch.utils.data.default_collate(records))["loss"].backward()
    optimizer.step()


def with_ddp(model):
    torch.distributed.init_process_group("gloo")
    wrapped = torch.nn.parallel.DistributedDataParallel(model)
    return lambda task: step(wrapped, RECORDS[torch.distributed.get_rank() :: 2])


def with_lightning(model):
    import lightning

    def train(task):
        class Module(lightning.LightningModule):
            def training_step(self, batch):
                self.trainer.should_stop = task.should_stop
                return self.net(**batch)

            def configure_optimizers(self):
                return torch.optim.SGD(self.parameters(), RATE)

        module = Module()
        module.net = model
        trainer = lightning.Trainer(
            accelerator="cpu", devices=2, strategy="ddp", max_epochs=9, barebones=True
        )
        trainer.fit(module, torch.utils.data.DataLoader(RECORDS, 2))

    return train


def with_transformers(model):
    import transformers

    def train(task):
        class Stop(transformers.TrainerCallback):
            def on_step_end(self, args, state, control, **_):
                control.should_training_stop |= task.should_stop

        plain = {"optim": "sgd", "learning_rate": RATE, "max_grad_norm": 0, "save_strategy": "no"}
        arguments = transformers.TrainingArguments(use_cpu=True, per_device_train_batch_size=2, **plain)
        transformers.Trainer(model, arguments, train_dataset=RECORDS, callbacks=[Stop()]).train()

    return train


if __name__ == "__main__":
    model = Net()
    train = globals()[f"with_{sys.argv[1]}"](model)
    for task in wardround.connect(samples=len(RECORDS), sharded=False):
        model.load_state_dict(task.state_dict())
        task.evaluate(loss=model(**torch.utils.data.default_collate(RECORDS))["loss"], records=len(RECORDS))
        train(task)
        task.submit(model.state_dict())
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()
