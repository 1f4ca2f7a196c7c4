# guards-9: errors quoted a password in an object store's address

**Found by.** The test of guards at dd40b911.

**How it showed.** A savepoint's URL, its `--checkpoints`, `--import`, `AWS_ENDPOINT` and a query in `--url` were all printed.

**Cause.** The check was made for a list of settings.

**Fix.** It is made where any store is opened, in `checkpoints/passwords.rs`, with the variables that name that kind of store's server. Errors about a command line pass through `without_passwords`, since they quote a misplaced word.

**Cost.** None.

**Test.** `security/passwords.rs`.
