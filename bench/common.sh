# Shared by the scripts here. Each takes its settings from these variables.
: "${ATLAS:?set ATLAS to the directory that holds the Atlas bench, schema.sql and queries}"
: "${WORK:=/var/tmp/geoquilt-bench}" # CSV files, servers' directories and logs
: "${SCALE:=0.0025}"
: "${SEED:=1}"            # of the data; PostGIS's answers are on file for 1 only
: "${CORES:=0-7}"         # all of the server's processes
: "${CLIENT_CORES:=24-31}"
: "${PORT:=10000}"
: "${MIX_LIMIT:=800}"     # seconds after which a mix through pgbench is stopped
: "${SAMPLES:=50}"        # answers of a mix that are checked
BENCH=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
: "${GEOQUILT:=$BENCH/../geoquilt}" # the version that is measured
CSV=$WORK/csv-$SCALE-$SEED
mkdir -p "$WORK"
taskset -cp "$CLIENT_CORES" $$ >/dev/null

sql() { psql -XqAt -v ON_ERROR_STOP=1 "$@"; }

# timed LABEL COMMAND...
timed() {
  local TIMEFORMAT="$1 %1R s"
  { time "${@:2}"; } 2>&1
}

generate_csv() {
  [ ! -d "$CSV" ] || return 0
  mkdir -p "$CSV"
  local generate=("$GEOQUILT" generate --scale "$SCALE" --seed "$SEED")
  for table in reserves burns parcels; do "${generate[@]}" $table >"$CSV/$table-0.csv" & done
  for part in 0 1 2 3; do "${generate[@]}" sightings --part $part --parts 4 >"$CSV/sightings-$part.csv" & done
  wait
}

# One table after the other, as `atlas/bench load` does, but from files.
load_csv() {
  sql -f "$ATLAS/schema.sql"
  for table in reserves burns parcels sightings; do
    printf '%s\0' "$CSV/$table"-*.csv | xargs -0 -P4 -I{} psql -Xq -c "\\copy $table FROM '{}' CSV HEADER"
  done
}

# mix LABEL SECONDS [OPTION...], with fresh traffic.
mix() {
  local seed=$RANDOM
  echo "== $1, $2 s, traffic seed $seed"
  timeout "$MIX_LIMIT" "$ATLAS/bench" mix --scale "$SCALE" --seed "$SEED" --traffic-seed $seed --seconds "$2" "${@:3}" 2>&1 |
    grep -v 'setting random seed' || echo "THE MIX FAILED"
}

# checked_mix SECONDS [OPTION...]: unlike pgbench, this client counts its failures, and has sampled
# answers of the timed mix checked afterwards, each on the snapshot that it read.
checked_mix() {
  "$GEOQUILT" bench mix --scale "$SCALE" --seed "$SEED" --traffic-seed $RANDOM --verify "$SAMPLES" --seconds "$@" 2>&1 ||
    echo "THE MIX FAILED"
}

# Totals and joins in sampled windows, against rows that are generated again and joined by JTS.
audit() { "$GEOQUILT" bench audit --scale "$SCALE" --seed "$SEED" 2>&1 || echo "THE AUDIT FAILED"; }

# Every sighting of the first load with its parcel. The digest ignores the order of the rows.
export_join() {
  local file=$WORK/export-$PORT.csv
  timed export sql -o "$file" -c "COPY (SELECT s.id, s.species, s.seen_on, p.id, p.land_use
    FROM sightings s JOIN parcels p ON ST_Intersects(p.geom, s.geom)
    WHERE s.id < $(awk "BEGIN { printf \"%d\", 4e9 * $SCALE + 0.5 }")) TO STDOUT CSV"
  echo "exported $(wc -l <"$file") rows, digest $(LC_ALL=C sort -S1G --parallel=2 "$file" | md5sum | cut -c1-8)"
  rm "$file"
}

# start_cluster NAME [OPTION...]: it runs until the script ends.
start_cluster() {
  CLUSTER=$WORK/$1
  trap '"$GEOQUILT" down --dir "$CLUSTER" >/dev/null' EXIT
  taskset -c "$CORES" "$GEOQUILT" up --dir "$CLUSTER" --workers "${WORKERS:-8}" --port "$PORT" "${@:2}" >/dev/null
  . "$CLUSTER/env"
}

await_three_replicas() {
  for _ in {1..600}; do
    [ "$(sql -c 'SELECT min(healthy_replicas) FROM system.tiles')" != 3 ] || return 0
    sleep 0.2
  done
  echo "SOME TILE HAS FEWER THAN 3 REPLICAS"
}

load_cluster() {
  load_csv
  await_three_replicas
}

# timed_load: also notes the moment of the acknowledgement, for after_load.
timed_load() {
  timed load load_cluster
  LOADED=$(date +%s.%N)
}

# What went on in the background, in seconds from the load's acknowledgement.
after_load() {
  local event
  for event in 'merged [0-9]{7,} rows' 'warmed up'; do
    echo "${event%% [[]*} at" $(cat "$CLUSTER"/*/log | grep -E "$event" | cut -c1-23 | sort | date -f - +%s.%N |
      awk -v loaded="$LOADED" '{ printf "%.0f\n", $1 - loaded }')
  done
}

disk_per_replica() {
  du -smc "$CLUSTER"/worker-*/segments | awk 'END { printf "disk %d MiB a replica\n", $1 / 3 }'
}

pid() { cat "$CLUSTER/$1/pid"; }

# pin NODE CORE
pin() { taskset -acp "$2" "$(pid "$1")" >/dev/null 2>&1 || true; } # a thread may end meanwhile

# process_cpu NODE...: milliseconds so far, compiler and collector included; one line each.
process_cpu() {
  for node; do awk -v hz="$(getconf CLK_TCK)" '{ printf "%d\n", ($14 + $15) * 1000 / hz }' "/proc/$(pid "$node")/stat"; done
}
