#!/usr/bin/env bash
# Shows that the simulation finds bugs: plants each patch in a copy of the sources, and expects
# SimulationTest to fail. Run it from anywhere, with JAVA_HOME set to a JDK 25.
set -euo pipefail
cd "$(dirname "$0")/../.."
mvn -q -B -Dquick -pl server -am test-compile dependency:build-classpath -Dmdep.outputFile=target/libraries
classes=server/target/classes:server/target/test-classes:$(cat server/target/libraries)
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
survivors=0

for patch in "$PWD"/faults/planted/{ack-after-one-replica,simulation/*}.patch; do
  name=$(basename "$patch" .patch)
  copy=$work/$name
  mkdir "$copy"
  mapfile -t sources < <(git apply --numstat "$patch" | cut -f3)
  cp --parents "${sources[@]}" "$copy"
  git -C "$copy" apply "$patch"
  "$JAVA_HOME/bin/javac" -nowarn -proc:none -cp "$classes" -d "$copy/classes" "${sources[@]/#/$copy/}"
  if "$JAVA_HOME/bin/java" -cp "$copy/classes:$classes" \
    org.geoquilt.cluster.simulation.Seeds 0 "${SEEDS:-20000}" >"$copy/log" 2>&1; then
    echo "SURVIVED  $name"
    survivors=$((survivors + 1))
  elif reason=$(grep -m1 -o 'AssertionError: .*' "$copy/log"); then
    echo "caught    $name: $reason"
  else
    tail -n 20 "$copy/log"
    echo "the simulation of $name did not run to a verdict" >&2
    exit 2
  fi
done
exit $((survivors > 0))
