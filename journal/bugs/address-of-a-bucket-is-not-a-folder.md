# A backup to `s3://` went into a local folder

**Shown by** the scene `address-of-a-bucket-is-not-a-folder`. `geoquilt backup s3://agency/nightly` exited with 0 and wrote to `./s3:/agency/nightly`, and `restore --check` of the same address then said "Verified".

**Cause.** picocli makes a `Path` with `Path.of`, which takes any text and folds the two slashes into one. Every option that is a path had the fault.

**Fix.** `CommandRunner` converts every `Path` of every command with `LocalPaths.parse`, so a new option is covered without a thought. The arguments of `load` and `TMPDIR`, which are texts, call it too. A command refuses an address with exit code 2, before it does anything.

An address is a text with `://` anywhere (a script may put a folder before it), one whose first name ends in a colon (`s3:/agency`, as Python's `pathlib` leaves it, and `host:/srv`), rclone's `s3:agency`, or GDAL's `/vsis3/`.
Refusing every colon in the first name lost, since `nightly-02:30` is an ordinary name. So `myremote:folder` and `host:folder` are still local names.

**Test.** `AddressesTest`.

**Cost.** A backup that release 0.4 put into such a folder is restored as `./s3:/agency/nightly`.
