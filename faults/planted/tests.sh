#!/usr/bin/env bash
# Shows that the tests find bugs: plants each patch of a folder in a copy of the last
# commit, and expects a test to fail. Run it from anywhere, with JAVA_HOME set to a JDK 25.
set -euo pipefail
case ${1:-} in
  exchanges) tests='ExchangesTest,RandomSqlTest#theClusterAnswersAsNestedLoopsDo' ;;
  storage) tests=StoreSimulationTest,RandomAppendsTest,LateDiscardTest ;;
  turns) tests=TurnsTest ;;
  *) echo "Usage: $0 exchanges | storage | turns" >&2 && exit 2 ;;
esac
cd "$(dirname "$0")/../.."
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git clone -q . "$copy"
cd "$copy"
survivors=0

for patch in faults/planted/"$1"/*.patch; do
  name=$(basename "$patch" .patch)
  git apply "$patch"
  if mvn -q -B -Dquick test -pl tests -am -Dsurefire.failIfNoSpecifiedTests=false \
    -Dtest="$tests" >log 2>&1; then
    echo "SURVIVED  $name"
    survivors=$((survivors + 1))
  elif test=$(grep -a -m1 -o 'FAILURE! -- in .*' log); then
    echo "caught    $name by ${test##*.}"
  else
    tail -n 20 log
    echo "the tests of $name did not run to a verdict" >&2
    exit 2
  fi
  git apply -R "$patch"
done
exit $((survivors > 0))
