# A password could be read as another part of PostgreSQL's URL

**Showed.** `host=db sslmode= password=secret`, as an empty variable makes it, logged `postgres has sslmode "password=secret"`. The client library also takes all before a URL's first `@` for the login.
So in `postgres://db:5432/sales?user=me@corp&password=secret`, which libpq accepts, the host's name had the password in it, and any `sslmode` after it.

**Fix.** An `@` in a parameter is escaped before the library sees it. A host with an `@` is refused, and so is any other value that has `password=` in it. Neither refusal quotes anything.

**Not chosen.** libpq ends the login at the first `/`. That would break passwords with an unescaped `/`, which have always worked here.

**Tests.** `a_password_that_has_slipped_into_another_value_is_refused` and `an_at_sign_never_makes_a_host_or_a_user_of_the_password`, in `postgres/url.rs`.
