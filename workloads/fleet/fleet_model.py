"""The expected contents of a session: the index of the pool page that each page holds."""

import random
from array import array
from typing import Any, NamedTuple

PAGE_BYTES = 4096
PAGES_PER_MIB = 256
RESIDENT_WRITE_PAGES = 1024


class Run(NamedTuple):
    """Consecutive pages. The pages of the resident disk follow those of the resident memory."""

    start: int
    length: int


class Write(NamedTuple):
    run: Run
    pool_start: int


class SessionModel:
    """Its initial writes depend only on the seed and the id, so any process can compute them."""

    def __init__(self, session_id: str, sandbox: dict[str, Any], pool_page_count: int) -> None:
        self.rng = random.Random(f"{sandbox['seed']}/{session_id}")
        self.sandbox, self.pool_page_count = sandbox, pool_page_count
        self.memory_page_count: int = sandbox["resident_memory_mib"] * PAGES_PER_MIB
        disk_page_count: int = sandbox["resident_disk_mib"] * PAGES_PER_MIB
        self.page_count = self.memory_page_count + disk_page_count
        self.device_runs = [
            Run(0, self.memory_page_count),
            Run(self.memory_page_count, disk_page_count),
        ]
        self.pages = array("I", bytes(4 * self.page_count))
        self.write_sequence = 0
        # The previous pages of each write that is not known to be saved.
        self.undo_log: list[tuple[int, array[int]]] = []
        self.recent_runs: list[Run] = []
        self.last_write = Run(0, 1)
        size_mib = sandbox["working_set_median_mib"] * self.rng.lognormvariate(0, 0.5)
        self.working_set = self.draw_runs(min(size_mib, sandbox["working_set_max_mib"]))
        self.resident_writes = [
            self.draw_write(Run(start, min(RESIDENT_WRITE_PAGES, first + length - start)))
            for first, length in self.device_runs
            for start in range(first, first + length, RESIDENT_WRITE_PAGES)
        ]
        self.first_writes = self.draw_writes(sandbox["first_writes_mib"])

    def draw_run(self, length: int) -> Run:
        start = self.rng.randrange(self.page_count - length)
        if start < self.memory_page_count < start + length:
            start = self.memory_page_count - length
        return Run(start, length)

    def draw_runs(self, size_mib: float, max_length: int | None = None) -> list[Run]:
        runs, remaining_count = [], round(size_mib * PAGES_PER_MIB)
        while remaining_count > 0:
            length = self.rng.randint(1, max_length or self.sandbox["max_read_run_pages"])
            runs.append(self.draw_run(min(length, remaining_count)))
            remaining_count -= length
        return runs

    def draw_write(self, run: Run) -> Write:
        return Write(run, self.rng.randrange(self.pool_page_count - run.length))

    def draw_writes(self, size_mib: float) -> list[Write]:
        runs = self.draw_runs(size_mib, self.sandbox["max_write_run_pages"])
        return [self.draw_write(run) for run in runs]

    def locate_run(self, run: Run) -> dict[str, Any]:
        is_memory = run.start < self.memory_page_count
        offset = (run.start if is_memory else run.start - self.memory_page_count) * PAGE_BYTES
        device = "memory" if is_memory else "disk"
        return {"device": device, "offset": offset, "length": run.length * PAGE_BYTES}

    def apply_write(self, write: Write) -> None:
        (start, length), pool_start = write
        self.undo_log.append((start, self.pages[start : start + length]))
        self.pages[start : start + length] = array("I", range(pool_start, pool_start + length))
        self.write_sequence += 1
        self.last_write = Run(start, min(length, 64))
        self.recent_runs = [*self.recent_runs[-199:], write.run]

    def apply_initial_writes(self) -> None:
        for write in self.resident_writes:
            self.apply_write(write)
        self.recent_runs, self.undo_log = [], []
        for write in self.first_writes:
            self.apply_write(write)

    def roll_back(self, write_sequence: int) -> None:
        """Undoes the writes after `write_sequence`, but none that is known to be saved."""
        while self.write_sequence > write_sequence and self.undo_log:
            start, pages = self.undo_log.pop()
            self.pages[start : start + len(pages)] = pages
            self.write_sequence -= 1

    def change_working_set(self) -> None:
        """Replaces a fifth of the runs: 80% by recent writes, and the others by random pages."""
        for index, run in enumerate(self.working_set):
            if self.rng.random() < 0.2:
                if self.recent_runs and self.rng.random() < 0.8:
                    start, length = self.rng.choice(self.recent_runs)
                    max_length = self.sandbox["max_read_run_pages"]
                    self.working_set[index] = Run(start, min(length, max_length))
                else:
                    self.working_set[index] = self.draw_run(run.length)
        self.recent_runs = []

    def list_pool_runs(self, runs: list[Run]) -> list[Run]:
        pool_runs = []
        for start, length in runs:
            first = previous = self.pages[start]
            for page in self.pages[start + 1 : start + length]:
                if page != previous + 1:
                    pool_runs.append(Run(first, previous + 1 - first))
                    first = page
                previous = page
            pool_runs.append(Run(first, previous + 1 - first))
        return pool_runs
