"""Psycopg 3: parameters, binary results, prepared statements, a named cursor, COPY and errors."""
import datetime
import psycopg

with psycopg.connect() as connection:
    connection.execute("CREATE TABLE visits (id bigint, day date, note text, geom geometry(Point, 4326))")
    with connection.cursor().copy("COPY visits FROM STDIN") as copy:
        copy.write_row((1, datetime.date(2020, 2, 29), "tab\tbed", "POINT(1 1)"))
    connection.cursor().executemany(
        "INSERT INTO visits VALUES (%s, %s, %s, ST_SetSRID(ST_MakePoint(%s, %s), 4326))",
        [(id, None, None, id / 2, 1.0) for id in range(2, 10)])
    connection.commit()
    print(connection.execute("SELECT day, note FROM visits WHERE id = %s", [1], binary=True).fetchall())
    with connection.cursor("walk") as cursor:
        cursor.execute("SELECT id FROM visits WHERE id = ANY(%s) ORDER BY id", [[2, 3, 5]])
        print(cursor.fetchmany(2), cursor.fetchall())
    try:
        connection.execute("SELECT * FROM nowhere")
    except psycopg.errors.UndefinedTable as error:
        print(error.sqlstate, connection.info.transaction_status.name)
        connection.rollback()
    print(connection.execute("SELECT count(*) FROM visits").fetchone())
