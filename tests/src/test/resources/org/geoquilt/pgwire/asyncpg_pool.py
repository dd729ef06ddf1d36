"""Uses asyncpg as an application would: a pool, arrays, a codec for geometry and binary COPY."""
import asyncio

import asyncpg


async def main() -> None:
    async with asyncpg.create_pool(min_size=2, max_size=2) as pool:
        await pool.execute("CREATE TABLE pooled (id int, tags text[], geom geometry)")
        async with pool.acquire() as connection, connection.transaction():
            point = await connection.fetchval("SELECT ST_Point(1, 2)")
            await connection.set_type_codec("geometry", encoder=bytes.fromhex, decoder=bytes.hex, format="binary")
            await connection.copy_records_to_table("pooled", records=[(n, ["a", None], point) for n in range(5)])
            print([row["id"] async for row in connection.cursor("SELECT id FROM pooled ORDER BY id", prefetch=2)])
        query = "SELECT id, tags, ST_AsText(geom) FROM pooled WHERE id = ANY($1)"
        print([tuple(row) for row in await asyncio.gather(*(pool.fetchrow(query, [n, 9]) for n in range(3)))][-1])
        print(await pool.execute("DROP TABLE pooled"))


asyncio.run(main())
