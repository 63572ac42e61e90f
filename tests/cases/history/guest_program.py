"""Runs in a guest of run_guests.py. Prints `INDEX PREVIOUS_NONCE NONCE` ten times a second, or `corrupt`.

Each step compares and replaces random pages of its memory, and of a file that bypasses the page cache.
"""

import itertools
import mmap
import os
import random
import time

PAGE_BYTES, PAGE_COUNT = 4096, 1024

memory, buffer = mmap.mmap(-1, PAGE_BYTES * PAGE_COUNT), mmap.mmap(-1, PAGE_BYTES)
descriptor = os.open("/home/user/pages", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
os.ftruncate(descriptor, len(memory))
page_nonces, previous_nonce = [bytes(4)] * PAGE_COUNT, bytes(4)
for index in itertools.count():
    nonce, page = os.urandom(4), random.randrange(PAGE_COUNT)
    offset, expected = page * PAGE_BYTES, page_nonces[page] * (PAGE_BYTES // 4)
    os.preadv(descriptor, [buffer], offset)
    if memory[offset : offset + PAGE_BYTES] != expected or buffer[:] != expected:
        print("corrupt", page, page_nonces[page].hex(), memory[offset : offset + 4].hex(), buffer[:4].hex())
    memory[offset : offset + PAGE_BYTES] = buffer[:] = nonce * (PAGE_BYTES // 4)
    os.pwrite(descriptor, buffer, offset)
    print(index, previous_nonce.hex(), nonce.hex(), flush=True)
    page_nonces[page] = previous_nonce = nonce
    time.sleep(0.1)
