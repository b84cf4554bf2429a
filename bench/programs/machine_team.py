"""How the copies of a script on separate machines meet."""

import json
import socket
from contextlib import suppress
from typing import Any, TextIO

from localcluster import eventually

MEETING_PORT = 10999
PATIENCE = 120


class Team:
    """The copies of a script, which go in step."""

    def __init__(self, index: int, hosts: list[str]) -> None:
        self.leads = index == 0
        self._lines: list[TextIO] = []
        if not self.leads:
            self._lines.append(eventually(lambda: self._call(hosts[index], hosts[0]), PATIENCE, 0.1, hosts[0]))
            return
        awaited = {socket.gethostbyname(host) for host in hosts[1:]}
        with socket.create_server((hosts[0], MEETING_PORT), backlog=len(hosts)) as server:
            server.settimeout(PATIENCE)
            while awaited:
                connection, (address, _) = server.accept()
                if address in awaited:
                    awaited.remove(address)
                    self._lines.append(connection.makefile("rw"))

    @staticmethod
    def _call(own: str, first: str) -> TextIO | None:
        with suppress(ConnectionRefusedError):
            return socket.create_connection((first, MEETING_PORT), source_address=(own, 0)).makefile("rw")
        return None

    def _tell(self, value: Any) -> None:
        for line in self._lines:
            print(json.dumps(value), file=line, flush=True)

    def _hear(self) -> list[Any]:
        heard = [line.readline() for line in self._lines]
        if not all(heard):
            raise ConnectionError("another machine has left")
        return [json.loads(text) for text in heard]

    def share(self, value: Any = None) -> list[Any]:
        """Waits for every machine, and returns all their values, the first machine's first."""
        if not self.leads:
            self._tell(value)
            return list(self._hear()[0])
        values = [value, *self._hear()]
        self._tell(values)
        return values
