# cloud-27: refusals repeat a password or a token

- Class: security
- State: fixed
- Test: `tests/system/test_credentials_stay.py::test_a_token_in_place_of_its_files_name_is_not_repeated`, `test_a_url_with_a_secret_is_refused_unsent_and_unrepeated`
- Found by: an independent test (cloud, as a lead)

**How it showed.** It took a URL with `**`, a password with a slash, or a token in `AWS_WEB_IDENTITY_TOKEN_FILE`.

**Cause.** Other checks came before that for secrets, which looked only up to the first slash. Errors named the path of a file of secrets.

**Fix.** Patterns are checked first, also within braces. Such errors name only the setting.

**Cost.** An `@` in the path of a host without dots may have to be written `%40`.
