# Cloud archives: libcurl and the clouds' own programs, and no address of our own

An independent review found eleven sound uses of buckets and archives that were refused. Most were of credentials, rights and throttling.

## Which library

| Option | For | Against |
|---|---|---|
| AWS's and Google's C++ SDKs | Every source of credentials | Debian 12 has no AWS SDK for C or C++. Each brings its own HTTP stack, and asks a metadata address by default. |
| `aws` and `gcloud` for all but fixed keys | Least code | A Python program on every node, even in a container that has a role |
| **libcurl for signing, cookies and passwords; the programs only where a person signs in** | Each other source is one or two documented requests | About 600 lines of ours |

Boost's INI parser knows no nesting and no colons, and minds capitals. AWS's files are in the dialect of Python's configparser, which takes 30 lines.

## Secrets

- **The program never picks a metadata address.** It asks only one that a setting spells out. So ECS's relative URI, and `credential_source` alone, are not enough.
- **Only an error's code is shown,** and only if it is all letters, since the rest of the body may repeat the token.
- **A request either browses or has credentials of ours.** libcurl passes custom headers along a redirect, so one with headers follows none. An anonymous request to a bucket used to get the `default` password of `~/.netrc`.
- **Each hop of a redirect is a request of its own.** We had trusted libcurl to keep a password from `~/.netrc` to its host. A test with two hosts showed 7.88 sending the login's password on to the archive.
- **A bucket's own profile ignores the variables,** or AWS's keys would go to the other endpoint. A key in the job was rejected: it would let a job choose where a node's keys go.
- **Google is told the paying project only once a bucket asks,** since naming one can bill it for any bucket.
- A denied request is not tried again anonymously. That would turn wrong keys into a puzzle about rights. The message names the variable.

Sharing cookies between handles does not turn them on in libcurl 7.88; `CURLOPT_COOKIEFILE` does.

## Throttling

A command waits five minutes, with rests that double to about 5 s, and jitter. A node gives up within seconds and lets the job pause: a read that sleeps for 8 s counts as hung,
and makes room for more reads, which is the last thing that a throttling server wants. `Retry-After` is kept for the server or bucket, so later reads heed it without a request.

## A bucket that may not be listed

AWS then answers 403 for what is absent. A denied document counts as absent only if the listing is denied too, and the consolidated metadata leaves it out.
A denied chunk never does: it would be read as fill values.

## ARCO-ERA5

The review proposed a key for the store of the surface pressure. None is needed, since `half_levels` already says that the job means model levels. Where the model's store has no surface pressure,
the store that has it gives nothing that lies on its pressure levels, and `describe` says so. ARCO-ERA5 joins the table of producers for the end at which level 1 lies.
