// What the clouds' credentials have in common: where they come from, and that they expire.
// No error repeats what a program printed or a server sent, since that may be the secret.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "platform/real/objects/http.hpp"

namespace tidewright::platform {

// Settings are read again after this long, so that they can be mended under a running job.
constexpr auto settings_lifetime = std::chrono::seconds(5);

// The first of these environment variables that is set, or "".
std::string first_variable(std::initializer_list<const char*> names);
// "true", "yes", "on" or "1", in any case.
bool is_true(const std::string& setting);
// Empty unless it is an object, and that member is text.
std::string text_in(const nlohmann::json& object, const char* member);
// Without the white space around it. People give the secret itself for the path, so errors name only the
// `setting` that has the path.
Result<std::string> secret_in_file(const std::string& setting, const std::string& path);
// Empty if it is certain that there is no such file.
Result<std::string> settings_in_file(const std::string& path, bool is_named);
// What the command prints. `source` names it in errors.
Result<std::string> secret_from_command(const std::string& source, const std::vector<std::string>& command);
// The body of a good answer. It follows no redirect.
Result<std::string> secret_from_server(const std::string& source, Http& http, HttpRequest request);

template <class Secret>
struct Lease {
  Secret secret;
  std::optional<std::chrono::seconds> lifetime = {};  // none if it does not expire
};

// Keeps a secret, and renews it when half of its life is over. While renewing fails, the old one serves until
// it expires. It is for one thread at a time.
template <class Secret>
class Renewed {
 public:
  Result<Secret> get(const std::function<Result<Lease<Secret>>()>& fetch) {
    if (Clock::now() < renew_at_) return secret_;
    const Result<Lease<Secret>> lease = fetch();
    asked_at_ = Clock::now();
    if (lease) expires_at_ = asked_at_ + std::min(lease->lifetime.value_or(lifetime_max), lifetime_max);
    if (lease || asked_at_ >= expires_at_) secret_ = lease.map([](const auto& it) { return it.secret; });
    renew_at_ = asked_at_ + std::max<Clock::duration>((expires_at_ - asked_at_) / (lease ? 2 : 8), rest_min);
    return secret_;
  }
  // A server has turned it down. Many threads hear that at once, and one renewal serves them all.
  void doubt() { renew_at_ = std::min(renew_at_, asked_at_ + rest_min); }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds rest_min{1}, lifetime_max{86'400};

  Result<Secret> secret_;
  Clock::time_point asked_at_, renew_at_, expires_at_;
};

}  // namespace tidewright::platform
