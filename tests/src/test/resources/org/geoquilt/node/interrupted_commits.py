"""Commits a row with each driver, and stops each inside its call, just before its last message.

The arguments are the ports to connect to. Once all have stopped, it prints a line and waits for one.
Then it prints how each call ended: "success", "lost", or the SQLSTATE that the driver raised.
"""
import asyncio
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import psycopg

INSERT = "INSERT INTO notes VALUES (1)"
Pause = Callable[[], object]


def block_in_a_pipeline(port: int, pause: Pause) -> None:
    connection = psycopg.connect(port=port, prepare_threshold=None)
    connection.execute(INSERT)
    with connection.pipeline():
        connection.commit()
        pause()


def insert_in_a_pipeline(port: int, pause: Pause) -> None:
    connection = psycopg.connect(port=port, prepare_threshold=None, autocommit=True)
    with connection.pipeline() as pipeline:
        connection.execute(INSERT)
        pipeline.sync()
        pause()


def block_in_a_pool(port: int, pause: Pause) -> None:
    async def run() -> None:
        pool = await asyncpg.create_pool(port=port, min_size=1, max_size=1, statement_cache_size=0)
        try:
            async with pool.acquire() as connection:
                async with connection.transaction():
                    await connection.execute(INSERT)
                pause()
        finally:
            pool.terminate()

    asyncio.run(run())


def outcome(client: Callable[[int, Pause], None], port: int, pause: Pause) -> str:
    try:
        client(port, pause)
        return "success"
    except (psycopg.Error, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError, OSError) as error:
        # A driver may raise an error of its own, with the server's as the context.
        states = [getattr(each, "sqlstate", None) for each in (error, error.__context__)]
        return next((str(state) for state in states if state and not state.startswith("08")), "lost")


def await_fault() -> None:
    print("committed", flush=True)
    sys.stdin.readline()


def main() -> None:
    calls = [(client, int(port)) for port in sys.argv[1:] for client in (block_in_a_pipeline, insert_in_a_pipeline, block_in_a_pool)]
    barrier = threading.Barrier(len(calls), await_fault, timeout=300)
    with ThreadPoolExecutor(len(calls)) as threads:
        print(*threads.map(lambda call: outcome(call[0], call[1], barrier.wait), calls), sep="\n")


main()
