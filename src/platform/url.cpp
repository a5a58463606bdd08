#include "platform/url.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::platform {
namespace {

using Words = std::initializer_list<std::string_view>;

constexpr std::string_view ends_of_urls = " \t\r\n\"";  // in a text, unless they are quoted

bool is_digit(unsigned char c) { return std::isdigit(c) != 0; }
bool is_sign(unsigned char c) { return std::isalnum(c) == 0; }

bool names_a_secret(std::string name) {
  boost::to_lower(name);
  const auto has = [&](std::string_view word) { return name.find(word) != name.npos; };
  if (std::ranges::any_of(
          Words{"passw",    "passphrase", "passcode", "secret",    "token",  "credential", "signature",
                "hmac",     "jwt",        "bearer",   "session",   "sessid", "ticket",     "cookie",
                "authoriz", "authoris",   "authent",  "accesskey", "apikey", "accesscode", "access_code"},
          has) ||
      std::ranges::any_of(Words{"key", "sig", "auth", "pwd"},
                          [&](auto word) { return name.ends_with(word); }))
    return true;
  std::vector<std::string> words;
  boost::split(words, name, is_sign);
  const Words whole{"pass", "pw",   "psk",   "otp",   "sas",  "sign",
                    "mac",  "auth", "authz", "authn", "cred", "creds"};
  return std::ranges::find_first_of(words, whole) != words.end();
}

bool names_an_expiry(const std::string& parameter) {
  const std::string name = boost::to_lower_copy(parameter.substr(0, parameter.find('=')));
  return name == "e" || name == "exp" || name == "ttl" || name == "deadline" || name.ends_with("until") ||
         name.find("expir") != name.npos;
}

bool has_long_run(const std::string& value) {
  constexpr std::size_t run_min = 20;
  std::vector<std::string> runs;
  boost::split(runs, value, is_sign);
  return std::ranges::any_of(runs, [](const std::string& run) {
    return run.size() >= run_min && std::ranges::any_of(run, is_digit) && !std::ranges::all_of(run, is_digit);
  });
}

// A long run of letters and digits is a token, under any name but those that tell which data is meant. In a
// link that expires, a hash is its signature.
bool looks_like_a_token(const std::string& name, const std::string& value, bool expires) {
  const auto ends = [&](std::string_view word) { return boost::iends_with(name, word); };
  if (!expires &&
      std::ranges::any_of(Words{"md5", "hash", "digest", "sum", "sha", "sha1", "sha256", "sha512"}, ends))
    return false;
  if (!boost::iequals(name, "sid") &&
      std::ranges::any_of(
          Words{"id",     "version",    "rev",     "revision",   "commit", "ref",     "snapshot",
                "tag",    "branch",     "release", "file",       "files",  "dir",     "path",
                "name",   "dataset",    "run",     "cycle",      "date",   "time",    "model",
                "member", "experiment", "product", "collection", "var",    "variable"},
          ends))
    return false;
  return has_long_run(value);
}

// A login with a slash in it seems to be a host and a path.
bool has_login(const Url& url) {
  const std::size_t at = url.rest.find('@');
  if (url.has_login || at == url.rest.npos) return url.has_login;
  if (at < url.rest.find('/') || !std::ranges::all_of(url.port, is_digit)) return true;
  const std::size_t slash = url.rest.find('/', at);
  return url.scheme.starts_with("http") && url.host.find_first_of(".[") == url.host.npos &&
         url.host != "localhost" && slash != url.rest.npos && url.rest.find('.', at) < slash;
}

// As in "https://example.org, or write to me@example.org". A login with a space has a password too.
bool is_prose(std::string_view url) {
  url.remove_prefix(url.find("://") + 3);
  const std::string_view login = url.substr(0, url.find('@'));
  return login.find_first_of(ends_of_urls) < login.find('/') && login.find(':') == login.npos;
}

bool has_secret_parameter(const Url& url) {
  const std::size_t start = url.rest.find_first_of("?#;");
  if (start == url.rest.npos) return false;
  std::vector<std::string> parameters;
  // A value may be a URL, or a list of parameters.
  boost::split(parameters, percent_decoded(url.rest.substr(start)), boost::is_any_of("?#;&~,"));
  const bool expires = std::ranges::any_of(parameters, names_an_expiry);
  for (const std::string& parameter : parameters) {
    if (parameter.starts_with("eyJ")) return true;  // a JSON Web Token
    std::vector<std::string> parts;
    boost::split(parts, parameter, boost::is_any_of("="));
    for (std::size_t i = 1; i < parts.size(); ++i) {
      const std::string name = parts[i - 1].substr(parts[i - 1].rfind('/') + 1);  // "?" is a wildcard too
      if (names_a_secret(name) ||
          (url.scheme.starts_with("http") && looks_like_a_token(name, parts[i], expires)))
        return true;
    }
  }
  return false;
}

// Without a "=", a "?" is a wildcard.
std::size_t sign_before_parameters(std::string_view url) {
  const std::size_t sign = url.find_first_of("?#;");
  return url.find('=', sign) == url.npos ? url.npos : sign;
}

// The same, but a token may have no name. After a wildcard come few letters, or the rest of a file's name.
std::size_t sign_before_hidden(const std::string& url) {
  constexpr std::size_t token_min = 6;
  const std::size_t named = sign_before_parameters(url), sign = url.find('?');
  if (named != url.npos || sign == url.npos) return named;
  const std::string rest = url.substr(sign + 1);
  const bool is_token =
      rest.find_first_of("*?[{") == rest.npos &&
      (rest.find_first_of("./") == rest.npos ? rest.size() >= token_min : has_long_run(rest));
  return is_token ? sign : url.npos;
}

// Where the string ends that opens just before `start`, as TOML quotes it. `npos` if none does.
std::size_t closing_quote(std::string_view text, std::size_t start) {
  std::string_view before = text.substr(0, start);
  while (before.ends_with('{')) before.remove_suffix(1);
  for (const std::string_view quote : Words{R"(""")", "'''", "\"", "'"}) {
    // Triple quotes may stand on a line of their own.
    const std::size_t end = quote.size() > 1 ? before.find_last_not_of(" \t\r\n\\") + 1 : before.size();
    if (!before.substr(0, end).ends_with(quote)) continue;
    for (std::size_t at = start; at < text.size() && (text[at] != '\n' || quote.size() > 1); ++at) {
      if (text[at] == '\\' && quote[0] == '"')
        ++at;
      else if (text.substr(at).starts_with(quote) && !text.substr(at + 1).starts_with(quote))
        return at;
    }
  }
  return text.npos;
}

// The closing quote of the last of the literals that a program joins to the one which `quote` closes.
std::size_t end_of_joined_literals(std::string_view text, std::size_t quote) {
  while (quote != text.npos) {
    std::size_t opening = text.find_first_not_of(" \t\r\n\\+", quote + 1);
    opening = text.find_first_not_of("fr", opening);
    if (opening == text.npos || opening == quote + 1 || (text[opening] != '"' && text[opening] != '\''))
      break;
    const std::size_t closing = closing_quote(text, opening + 1);
    if (closing == text.npos) break;
    const std::size_t after = text.find_first_not_of(" \t", closing + 1);
    if (after != text.npos && text[after] == '=') break;  // TOML's next key
    quote = closing;
  }
  return quote;
}

// The program spells each URL as one word, and its messages must say which file is meant. In a user's text
// nothing marks a URL's end, and whatever can be read as a secret is one.
enum class Author : std::uint8_t { program, user };

std::size_t end_of_unquoted(std::string_view text, std::size_t first, Author author) {
  const std::string_view line = text.substr(first, text.find_first_of("\r\n\"", first) - first);
  const bool is_one_word = author == Author::program ||
                           (has_login(Url(line)) && is_prose(line) && line.find_first_of("?#") == line.npos);
  return first + (is_one_word ? std::min(line.find_first_of(ends_of_urls), line.size()) : line.size());
}

// The sign after which a URL is hidden, counted from the end of its "://". `npos` if there is none.
std::size_t sign_to_cut_at(std::string_view whole) {
  const std::string url(whole.substr(whole.find("://") + 3));
  if (has_secret_parameter(Url(whole))) return url.find_first_of("?#;");
  // In a bucket, "?" and "=" may be a wildcard and part of a name.
  return is_in_bucket(whole) ? url.npos : sign_before_hidden(url);
}

std::string hide_secrets(std::string text, Author author) {
  std::size_t quote = text.npos;  // braces may hold several URLs before it
  for (std::size_t at = text.find("://"); at != text.npos; at = text.find("://", at + 1)) {
    std::size_t first = at;
    while (first > 0 && (!is_sign(text[first - 1]) || text[first - 1] == '+')) --first;
    if (first == at) continue;
    if (quote == text.npos || quote < at) quote = end_of_joined_literals(text, closing_quote(text, first));
    const bool is_quoted = quote != text.npos;
    const std::size_t start = at + 3, end = is_quoted ? quote : end_of_unquoted(text, first, author);
    const std::string_view whole = std::string_view(text).substr(first, end - first);
    const Url parts(whole);
    std::string url = text.substr(start, end - start);
    // The words after a URL can only add to what is hidden of its first word.
    const std::size_t in_word =
        sign_to_cut_at(is_quoted ? whole : whole.substr(0, whole.find_first_of(ends_of_urls)));
    const bool is_doubted = author == Author::user && !is_in_bucket(whole) && !parts.host.empty();
    std::size_t query = std::min({in_word, sign_to_cut_at(whole), is_doubted ? url.find('#') : url.npos});
    // A later URL goes whole, if half of it might no longer show that it holds a secret.
    if (const std::size_t later = url.find("://"); author == Author::user && later < query) {
      const bool cuts_more = query < in_word && !url.substr(query + 1).starts_with("...");
      if (cuts_more || url.find('@', query) != url.npos) query = later + 2;
    }
    if (query != url.npos)
      url.replace(query + 1, url.find_last_not_of(is_quoted ? "" : ":;,'])") - query, "...");
    // The first "@" may be that of a mail address, and the password may go on past the seeming host.
    const bool may_go_on = parts.has_login && parts.rest.find('@') != url.npos;
    if (const std::size_t login = url.rfind('@', url.find('/')); login != url.npos && !may_go_on)
      url.erase(0, login + 1);
    else if (has_login(parts) || (is_doubted && !parts.port.empty() && parts.rest.find('@') != url.npos))
      url = "...";  // a password with "/", "?" or "#" in it has no clear end
    text.replace(start, end - start, url);
    if (is_quoted) quote = start + url.size();
  }
  return text;
}

}  // namespace

Url::Url(std::string_view text) {
  if (const std::size_t end = text.find("://"); end != text.npos && end < text.find('/')) {
    scheme = boost::to_lower_copy(std::string(text.substr(0, end)));
    text.remove_prefix(end + 3);
  }
  std::string_view server = text.substr(0, text.find_first_of("/?#"));
  rest = text.substr(server.size());
  has_login = server.find('@') != server.npos;
  server.remove_prefix(server.rfind('@') + 1);
  const std::size_t colon = server.find(':', server.starts_with('[') ? server.find(']') : 0);
  host = boost::to_lower_copy(std::string(server.substr(0, colon)));
  if (colon != server.npos) port = server.substr(colon + 1);
}

Result<> check_for_secrets(std::string_view text) {
  // Braces may hold several.
  const auto start_of_url = [&](std::size_t from) {
    std::size_t at = text.find("://", from);
    while (at != text.npos && at > from && !is_sign(text[at - 1])) --at;
    return at;
  };
  for (std::size_t at = start_of_url(0), next = 0; at != text.npos; at = next) {
    next = start_of_url(text.find("://", at) + 3);
    // One that is a parameter of another is followed by the other's parameters.
    while (next != text.npos && text[next - 1] != ',' && text[next - 1] != '{' &&
           !Url(text.substr(next, text.find('/', text.find("://", next) + 3) - next)).has_login)
      next = start_of_url(text.find("://", next) + 3);
    const std::string_view one = text.substr(at, next - at);
    if (const Url url(one); (has_login(url) && !is_prose(one)) || has_secret_parameter(url))
      return bad_input(
          "field.files: a URL holds a password, a token or a signature, which would be stored with the job; "
          "put the "
          "password in ~/.netrc on each machine, or use s3:// or gs:// with their usual variables or files");
  }
  return {};
}

Result<> check_pattern(const std::string& pattern) {
  if (!has_scheme(pattern) || is_url(pattern)) return check_for_secrets(pattern);
  return bad_input("field.files: " + pattern.substr(0, pattern.find("://")) +
                   ":// is not supported; give a path, or an http://, https://, s3:// or gs:// URL");
}

std::string without_secrets(std::string text) { return hide_secrets(std::move(text), Author::program); }

std::string without_possible_secrets(std::string text) { return hide_secrets(std::move(text), Author::user); }

std::string as_one_word(std::string url) {
  const bool is_one_url = has_scheme(url) && url.find_first_of(ends_of_urls) > url.find("://");
  const bool has_password = is_one_url && has_login(Url(url)) && !is_prose(url);
  if (start_of_parameters(url) == url.npos && !has_password) return url;
  for (const char end : ends_of_urls)
    boost::replace_all(url, std::string(1, end), percent_encoded({&end, 1}));
  return url;
}

std::size_t start_of_parameters(std::string_view url) {
  const std::size_t sign = is_url(url) && !is_in_bucket(url) ? sign_before_parameters(url) : url.npos;
  return sign == url.npos ? sign : sign + 1;
}

std::string percent_encoded(std::string_view text, std::string_view kept) {
  std::string encoded;
  for (const char c : text) {
    const auto code = static_cast<unsigned char>(c);
    const bool is_plain = (code < 128 && std::isalnum(code) != 0) ||
                          std::string_view("-._~").find(c) != std::string_view::npos ||
                          kept.find(c) != std::string_view::npos;
    encoded += is_plain ? std::string(1, c) : fmt::format("%{:02X}", code);
  }
  return encoded;
}

std::string encoded_url(std::string_view url) { return percent_encoded(url, "%:/?[]@!$&'()*+,;="); }

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const std::string_view digits = text.substr(at + 1, 2);
    unsigned char code = 0;
    const bool is_escape = text[at] == '%' && digits.size() == 2 &&
                           std::from_chars(digits.begin(), digits.end(), code, 16).ptr == digits.end();
    decoded += is_escape ? static_cast<char>(code) : text[at];
    if (is_escape) at += 2;
  }
  return decoded;
}

}  // namespace tidewright::platform
