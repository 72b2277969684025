# Folders that show the owners

The ledger and the coordinator each had 42 top-level modules. Their names did not show which of them serve one purpose, so a rule's parts lay in up to 30 files.
One commit moved the files before the round's other work began, and changed nothing but module declarations and paths. The ledger then had twelve modules, and the coordinator thirteen beside its samples.

The groups had to keep the rule that sibling modules import each other in no cycle. That decided four places against the first plan:

| Module | First plan | Where it went, and why |
|---|---|---|
| `chunk_transfer` | `store` | `peers`, which uses it and which `store` uses |
| `throttle` | `health` | `resources`, since `peers` and `intake` use it and `health` uses those |
| `removed`, `data_folder` | `startup` | `peers` and `upkeep` at first. They moved to `startup` once their imports had been turned round. |
| `kept_apart`, `figures_apart` | The ledger's `disclosure` | `studies`, since they read whole studies, and a study holds the record in `disclosure` |

Keeping the old paths alive with re-exports would have made the commit smaller. It was not done, because every import would still have hidden its owner.
