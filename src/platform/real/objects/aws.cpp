#include "platform/real/objects/aws.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>
#include <fstream>

namespace tidewright::platform {
namespace {

using boost::property_tree::ptree;

constexpr auto settings_lifetime = std::chrono::seconds(5);

// Empty if there is no such file or section.
Result<ptree> read_section(const char* variable, const char* name_at_home, const std::string& section) {
  std::string path = first_variable({variable});
  if (path.empty()) path = first_variable({"HOME"}) + "/.aws/" + name_at_home;
  std::ifstream file(path);
  ptree all;
  try {
    if (file) boost::property_tree::read_ini(file, all);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return unavailable(fmt::format("line {} of {} is not understood", error.line(), path));
  }
  const auto found = all.find(section);
  return found == all.not_found() ? ptree() : found->second;
}

}  // namespace

std::string first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names)
    if (const char* value = std::getenv(name); value != nullptr && *value != 0) return value;
  return "";
}

Result<Aws::Settings> Aws::read_settings() {
  std::string profile = first_variable({"AWS_PROFILE", "AWS_DEFAULT_PROFILE"});
  if (profile.empty()) profile = "default";
  const auto credentials = read_section("AWS_SHARED_CREDENTIALS_FILE", "credentials", profile);
  const auto config =
      read_section("AWS_CONFIG_FILE", "config", profile == "default" ? profile : "profile " + profile);
  TW_TRY(credentials);
  TW_TRY(config);
  const auto setting = [&](std::initializer_list<const char*> variables, const char* key,
                           const char* otherwise = "") {
    const std::string given = first_variable(variables);
    return !given.empty() ? given : credentials->get(key, config->get(key, otherwise));
  };

  Settings settings{.endpoint = setting({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "endpoint_url"),
                    .ca_file = setting({"AWS_CA_BUNDLE"}, "ca_bundle")};
  while (settings.endpoint.ends_with('/')) settings.endpoint.pop_back();
  const std::string region = setting({"AWS_REGION", "AWS_DEFAULT_REGION"}, "region", "us-east-1");
  // The parts of a key must come from one place.
  settings.signing = {region, first_variable({"AWS_ACCESS_KEY_ID"}),
                      first_variable({"AWS_SECRET_ACCESS_KEY"}), first_variable({"AWS_SESSION_TOKEN"})};
  for (const ptree* file : {&*credentials, &*config})
    if (settings.signing.key_id.empty())
      settings.signing = {region, file->get("aws_access_key_id", ""), file->get("aws_secret_access_key", ""),
                          file->get("aws_session_token", "")};
  return settings;
}

Result<HttpRequest> Aws::request(const std::string& bucket, const std::string& key) {
  const std::lock_guard lock(mutex_);
  if (const auto now = std::chrono::steady_clock::now(); !read_at_ || now - *read_at_ > settings_lifetime) {
    settings_ = read_settings();
    read_at_ = now;
  }
  TW_TRY(settings_);
  // It becomes part of a URL to which the keys are sent. Servers other than AWS may have "tenant:bucket".
  const auto fits = [&](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_' ||
           (c == ':' && !settings_->endpoint.empty());
  };
  if (bucket.empty() || !std::ranges::all_of(bucket, fits))
    return bad_input(
        "a bucket's name may have only letters, digits, \".\", \"-\" and \"_\"; correct [field] files");
  AwsSigning signing = settings_->signing;
  if (const auto known = regions_.find(bucket); known != regions_.end()) signing.region = known->second;

  // AWS prefers the bucket in the host's name, but its certificate does not cover a name with dots.
  std::string base = fmt::format("{}/{}", settings_->endpoint, bucket);
  if (settings_->endpoint.empty())
    base = bucket.find('.') == std::string::npos
               ? fmt::format("https://{}.s3.{}.amazonaws.com", bucket, signing.region)
               : fmt::format("https://s3.{}.amazonaws.com/{}", signing.region, bucket);
  return HttpRequest{.url = base + "/" + percent_encoded(key, "/"),
                     .follows_redirects = false,
                     .signing = signing.key_id.empty() ? std::nullopt : std::optional(signing),
                     .ca_file = settings_->ca_file};
}

void Aws::learn_region(const std::string& bucket, const std::string& region) {
  // It becomes part of a host's name.
  if (region.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string::npos) return;
  const std::lock_guard lock(mutex_);
  regions_[bucket] = region;
}

}  // namespace tidewright::platform
