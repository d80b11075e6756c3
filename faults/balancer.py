"""A TCP load balancer with no health check, which passes each connection to any of its servers.

python3 balancer.py PORT HOST:PORT...
"""

import asyncio
import contextlib
import random
import sys


async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while chunk := await source.read(1 << 16):
            sink.write(chunk)
            await sink.drain()
    sink.close()


async def join(asked: asyncio.StreamReader, answer: asyncio.StreamWriter) -> None:
    for server in random.sample(sys.argv[2:], len(sys.argv) - 2):
        with contextlib.suppress(ConnectionRefusedError):
            answered, ask = await asyncio.open_connection(*server.split(":"))
            await asyncio.gather(pump(asked, ask), pump(answered, answer))
            break
    answer.close()


async def main() -> None:
    server = await asyncio.start_server(join, "127.0.0.1", int(sys.argv[1]), backlog=4096)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main())
