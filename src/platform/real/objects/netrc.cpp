#include "platform/real/objects/netrc.hpp"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <fstream>
#include <iomanip>

namespace tidewright::platform {
namespace {

std::string home() {
  if (const char* named = std::getenv("HOME"); named != nullptr && *named != 0) return named;
  passwd entry{}, *found = nullptr;
  std::array<char, 4096> texts{};
  ::getpwuid_r(::geteuid(), &entry, texts.data(), texts.size(), &found);
  return found != nullptr ? found->pw_dir : "";
}

}  // namespace

std::optional<Login> login_for(const std::string& host, bool may_be_default) {
  std::ifstream file(home() + "/.netrc");
  std::optional<Login> own, by_default;
  Login* entry = nullptr;
  for (std::string key, value; file >> key;) {
    boost::to_lower(key);
    if (key.starts_with("\xEF\xBB\xBF")) key.erase(0, 3);
    if (key.starts_with('#')) {
      std::getline(file, value);
    } else if (key == "macdef") {
      std::getline(file, value);
      while (std::getline(file, value) && !boost::trim_copy(value).empty()) {
      }
    } else if (key == "default") {
      entry = may_be_default && !by_default ? &by_default.emplace() : nullptr;
    } else if ((key == "machine" || key == "login" || key == "user" || key == "password" ||
                key == "account") &&
               file >> std::quoted(value)) {
      if (key == "machine") entry = !own && boost::iequals(value, host) ? &own.emplace() : nullptr;
      if (entry != nullptr && (key == "login" || key == "user")) entry->user = value;
      if (entry != nullptr && key == "password") entry->password = value;
      // What follows may be the login of a host that is commented out.
      if (entry != nullptr && !entry->user.empty() && !entry->password.empty()) entry = nullptr;
    }
  }
  const std::optional<Login>& login = own ? own : by_default;
  return login && !(login->user + login->password).empty() ? login : std::nullopt;
}

}  // namespace tidewright::platform
