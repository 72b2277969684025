"""A shell whose background jobs can be ended later, even after the shell itself has exited."""

import os
import signal
import subprocess


class Shell(subprocess.Popen):
    """Runs in a process group that another process leads until `hang_up`.

    The id of a group with no process left can go to any new process, which a late signal would then hit.
    """

    def __init__(self, words: list[str], **options) -> None:
        self._leader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0)
        super().__init__(words, stdin=subprocess.DEVNULL, process_group=self._leader.pid, **options)

    def hang_up(self) -> None:
        if self._leader.returncode is None:
            os.killpg(self._leader.pid, signal.SIGKILL)
            self._leader.communicate()
        self.wait()
