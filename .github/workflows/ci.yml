# Calls .ci/run on Debian 12, whose packages of PostGIS, GDAL and QGIS the tests compare with.
name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 90
    container:
      image: debian:12
      # The fault check makes network and mount namespaces, and the tests leave processes to be reaped.
      options: --privileged --init
    env:
      LANG: C.UTF-8
    steps:
      # Before the checkout, which without git would make no repository.
      - name: Install Git, Maven and Python
        run: |
          apt-get update -q
          DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends ca-certificates git maven procps python3
          git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - uses: actions/checkout@v4
      - uses: actions/setup-java@v4
        with:
          distribution: temurin
          java-version: 25
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - run: .ci/run
      - name: Keep the tests' logs
        if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: test-logs
          path: |
            target/test.log
            */target/surefire-reports
