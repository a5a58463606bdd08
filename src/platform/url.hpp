// The parts of a URL, and whether it may be kept and shown.
#pragma once

#include <string>
#include <string_view>

#include "base/result.hpp"

namespace tidewright::platform {

struct Url {
  std::string scheme, host;  // in lower case. An IPv6 address keeps its brackets
  std::string port;          // as written, if it is
  std::string rest;          // from the first "/", "?" or "#" on
  bool has_login = false;

  explicit Url(std::string_view text);
  bool has_origin_of(const Url& other) const {
    return scheme == other.scheme && host == other.host && port == other.port;
  }
};

// Of a path, a URL or a pattern of them. `bad_input`, with a message that does not repeat it, if it holds a
// password, a token or a signature.
Result<> check_for_secrets(std::string_view text);
// The same, and also if it is a URL of a kind that is not read.
Result<> check_pattern(const std::string& pattern);
// A text as it may be shown: its URLs lack their logins and parameters, any of which may be a secret.
std::string without_secrets(std::string text);
// The same for a text that a user wrote, and that is to be stored. A URL may go on to the end of its line,
// and loses also its anchor, and all of itself if its port and path can be read as a password.
std::string without_possible_secrets(std::string text);
// The same request, spelt so that without_secrets() finds its login and parameters in any message.
std::string as_one_word(std::string url);
// Of what is hidden in one URL. `npos` if it has none, or is not a web server's.
std::size_t start_of_parameters(std::string_view url);

// As in a URL. Only letters, digits, "-._~" and `kept` stay as they are.
std::string percent_encoded(std::string_view text, std::string_view kept = "");
std::string encoded_url(std::string_view url);  // leaves what a URL may have
std::string percent_decoded(std::string_view text);

}  // namespace tidewright::platform
