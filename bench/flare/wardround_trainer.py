"""The trainer for wardround. Its argument is the site's number."""

import sys

import wardround
from work import Work

work, site = Work.of_this_process(), int(sys.argv[1])
for task in wardround.connect(samples=work.samples(site)):
    work.train(task.weights, site, task.step)
    task.submit(task.weights)
