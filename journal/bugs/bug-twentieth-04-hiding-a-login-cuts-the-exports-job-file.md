# twentieth-04: hiding a login cuts the export's job file

- Class: other promise
- State: fixed
- Test: `tests/system/test_credentials_stay.py`
- Found by: an independent test (twentieth)

**How it showed.** A comment had a URL with a login in triple quotes, and then a mail address. The export's `tidewright_job` lost `step` and `[particles]`, which stood between a later comment and the next triple quotes. `exports.md` says that it is the job file. It was whole in 0.11.0, and before the fix of fifteenth-03.

**Cause.** `without_secrets()` in src/platform/url.cpp first hides the rest of the comment, with its closing quotes. `closing_quote()` then takes the file's next triple quotes for the URL's end, and all from a `#`, `;` or `?` up to there for its parameters.

**Why the fix of fifteenth-03 stays.** That bug leaked passwords. This one cuts a copy of the job file, and takes a rare comment.

**Fixed in 0.14.0.** [No comment is stored](../outputs-and-inputs.md#comments).
