# Fuzzing, and what it found

`fuzz/run TARGET` drives one of the targets in `fuzz.Target` with Jazzer 0.30, in a 512 MiB heap. A finding is anything but a result or a clean
error: another exception, XX000, running out of memory, or 30 s without an answer. `FindingsTest` replays every finding in the normal suite.

The first four targets talk to a real cluster over a socket, with a statement timeout of 200 ms that must be obeyed. Segments are tried with their
checksums put right, since otherwise nothing gets past them. Values must also come back unchanged from their text, as a backup needs.

## Runs

Each target's last complete run, on a shared machine. The commit is the nearest to what ran. Corpora were kept from one run to the next.

| target | inputs | near | findings then | earlier findings |
|---|--:|---|--:|--:|
| `login`: a stranger's bytes, without TLS | 1,000,000 | 6fc92bc | 0 | 0 |
| the same, after the last change to logins | 1,000,000 | b547b71 | 0 | |
| `protocol`: messages after login, COPY included | 1,000,000 | 03ccc12 | 0 | 0 |
| the same, after passwords and limits, from the seeds alone | 1,000,000 | a4992f5 | 0 | |
| `sql`: mutated text | 1,000,000 | 99271d9 | 0 | 1 |
| `literals`: good queries with awkward constants; stopped early | 99,000 | 99271d9 | 0 | 1 |
| `wkb`, `wkt` | 1,000,000 each | 8b9fb35 | 0 | 0 |
| `binary`, `text`: values of the other types | 1,000,000 each | 8b9fb35 | 1 | 4 |
| `csv`, `geojson` | 1,000,000 each | f194db9 | 0 | 0 |
| `flatgeobuf` | 1,000,000 | 4ee2f21 | 0 | 7 |
| `geoparquet` | 1,000,000 | 8b9fb35 | 0 | 5 |
| `segment` | 1,000,000 | 4ee2f21 | 0 | 25 |

## Findings

All are fixed. Many inputs share a cause.

| what | fixed in |
|---|---|
| A segment with good checksums was believed: counts that filled the heap, offsets outside the file, bad dictionary ids and fragments. | f194db9 |
| FlatGeobuf: counts that filled the heap or were negative, a column without a name, a shape with missing vertices, an index that cannot exist. | f194db9, 7fb0b93 |
| The Parquet reader hung on its 34th input or so. | f194db9 |
| Parquet: room was made for a value, or a page, on the word of its length. | 4ee2f21, 8b9fb35 |
| Very long intervals, and arrays with an element that is a Unicode space, printed as text that could not be read back. | f194db9 |
| The error for an unknown function whose name begins with a symbol, and that has no arguments, was XX000. | 7fb0b93 |
| `ST_Relate` of a line and an empty collection was XX000, from within RelateNG. | 99271d9 |
| The `jsonb` `[1e100000]` was accepted and could then not be read. | the commit that added this page |

## The Parquet reader

Hardwood reads with threads of its own, and waited for ever for one of them; the same input alone did not hang again. It also took 10 to 17 ms to
read a tiny file, so a million inputs would have taken hours. parquet-java was already there for writing, reads on the caller's thread, and
took 170 s for the million. The speed of a large load was not compared.

It believes every length, so any failure of it, even running out of memory, becomes "it cannot be read". **My first million inputs passed only
because of that**: replaying the corpus showed two huge allocations behind clean errors. The target now counts those. Giving the library a bounded
allocator did not help, as one path goes around it; the page headers are now walked first. Counts inside a page are still believed, and end in that error.

## Wrong guesses

- Mutated SQL seldom parses: two million inputs found one bug, in an error message. `literals` reached one in 20,000 and is the better target, but it runs only
  50 a second, as each is planned and run. It deserves a night.
- Three findings were the targets' own: NaN coordinates, which a load refuses before the code that failed (twice), and a client that named
  itself after the error that the target looked for.
