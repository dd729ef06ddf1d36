# shellcheck shell=bash disable=SC2154
# Shared by `loads` and `exports`, which set `cluster` to a directory of `up`.
: "${SETTLE_SECONDS:=120}"

# What each kind of node has used so far, in ticks.
ticks() {
  for kind in gateway worker coordinator; do
    cat "$cluster/$kind"-*/pid | xargs -I{} cat /proc/{}/stat | awk '{ sum += $14 + $15 } END { printf "%d ", sum }'
  done
}

# measured LABEL COMMAND...
measured() {
  local before times TIMEFORMAT='%R %U %S'
  before=$(ticks)
  times=$({ time "${@:2}" >"$cluster.log" 2>&1; } 2>&1) || { cat "$cluster.log" >&2 && return 1; }
  echo "$times $before $(ticks)" | awk -v label="$1" -v hz="$(getconf CLK_TCK)" '{
    printf "%-22s %6.2f s   client %5.1f  gateway %5.1f  workers %5.1f  coordinators %4.1f  ",
      label, $1, $2 + $3, ($7 - $4) / hz, ($8 - $5) / hz, ($9 - $6) / hz }'
}

# Waits until the nodes together use less than half a core.
settle() {
  local before
  for ((second = 0; second < SETTLE_SECONDS; second++)); do
    before=$(ticks)
    sleep 1
    echo "$before $(ticks)" | awk -v hz="$(getconf CLK_TCK)" '{ exit $4 + $5 + $6 - $1 - $2 - $3 >= hz / 2 }' && break
  done
  return 0
}
