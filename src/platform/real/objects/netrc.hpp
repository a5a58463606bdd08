// The logins in ~/.netrc. libcurl's own reading of it takes a value for a keyword, and so mixes up hosts.
#pragma once

#include <optional>
#include <string>

namespace tidewright::platform {

struct Login {
  std::string user, password;
};

// The first entry for that host, or else the default entry, if that `may_be_default`.
// A thread reads the file at most ten times a second.
std::optional<Login> login_for(const std::string& host, bool may_be_default);

}  // namespace tidewright::platform
