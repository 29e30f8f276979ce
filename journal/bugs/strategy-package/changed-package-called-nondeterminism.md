# An upgraded Python package was called nondeterminism

**Found by** the tester of earlier leads, a model.

**Symptom.** After a package in `site-packages` changed, `diff` called the strategy nondeterministic, and a resume halted its sessions for good.

**Cause.** A run recorded nothing about installed packages.

**Fix.** A strategy's settings hold a hash of each installed package that its constructor imports. A resume and each worker require the same hashes,
and `diff` and `replay` name a changed package. The hash covers the package's tree and not the imported files, because two processes can import
different submodules and two machines can have different prefixes.

**Cost.** Each worker reads the code of those packages. A machine with another version cannot run the strategy, even if the results would be equal;
its host then moves, or the run stops and can be resumed.

**Test.** `test_changed_installed_package_is_named` and `test_worker_with_another_installed_package_seals_nothing` in
`tests/integration/python/test_build_integrity.py`.
