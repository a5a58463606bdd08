#include "platform/real/objects/netrc.hpp"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <chrono>
#include <fstream>
#include <iomanip>
#include <mutex>

namespace tidewright::platform {
namespace {

std::string home() {
  if (const char* named = std::getenv("HOME"); named != nullptr && *named != 0) return named;
  passwd entry{}, *found = nullptr;
  std::array<char, 4096> texts{};
  ::getpwuid_r(::geteuid(), &entry, texts.data(), texts.size(), &found);
  return found != nullptr ? found->pw_dir : "";
}

struct Entry {
  std::optional<std::string> user, password;

  bool is_begun() const { return user || password; }
  bool is_whole() const { return user && password; }
};

std::optional<Login> read_login(const std::string& host, bool may_be_default) {
  std::ifstream file(home() + "/.netrc");
  std::optional<Entry> own, by_default;
  Entry later;  // for the same host
  Entry* entry = nullptr;
  for (std::string key, value; file >> key;) {
    boost::to_lower(key);
    if (key.starts_with("\xEF\xBB\xBF")) key.erase(0, 3);
    if (key.starts_with('#')) {
      std::getline(file, value);
      // What follows is the login of a host that is commented out.
      const std::string comment = boost::trim_left_copy_if(key + value, boost::is_any_of("# \t"));
      if (entry != nullptr && entry->is_begun() && boost::istarts_with(comment, "machine")) entry = nullptr;
    } else if (key == "macdef") {
      std::getline(file, value);
      while (std::getline(file, value) && !boost::trim_copy(value).empty()) {
      }
    } else if (key == "default") {
      entry = may_be_default && !by_default ? &by_default.emplace() : nullptr;
    } else if ((key == "machine" || key == "login" || key == "user" || key == "password" ||
                key == "account") &&
               file >> std::quoted(value)) {
      if (key == "machine") {
        entry = nullptr;
        if (!boost::iequals(value, host) || later.is_whole()) continue;
        later = {};
        entry = own ? &later : &own.emplace();
      } else if (entry != nullptr && key != "account") {
        std::optional<std::string>& slot = key == "password" ? entry->password : entry->user;
        if (slot)
          entry = nullptr;  // a second one is another host's
        else
          slot = value;
      }
    }
  }
  if (own && !own->is_whole() && later.is_whole()) own = later;
  const Entry found = own.value_or(by_default.value_or(Entry{}));
  Login login;
  login.user = found.user.value_or("");
  login.password = found.password.value_or("");
  if (login.user.empty() && login.password.empty()) return std::nullopt;
  return login;
}

}  // namespace

std::optional<Login> login_for(const std::string& host, bool may_be_default) {
  struct Answer {
    std::pair<std::string, bool> question;
    std::chrono::steady_clock::time_point until;
    std::optional<Login> login;
  };
  // A thousand threads may ask in turn, so they share it. One that finds it in use reads for itself.
  static auto& mutex = *new std::mutex;
  static auto& last = *new Answer;
  const std::unique_lock lock(mutex, std::try_to_lock);
  if (!lock) return read_login(host, may_be_default);
  if (const auto now = std::chrono::steady_clock::now();
      now >= last.until || last.question.first != host || last.question.second != may_be_default)
    last = {{host, may_be_default}, now + std::chrono::milliseconds(100), read_login(host, may_be_default)};
  return last.login;
}

}  // namespace tidewright::platform
