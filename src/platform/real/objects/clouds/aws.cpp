#include "platform/real/objects/clouds/aws.hpp"

#include <fmt/format.h>

#include <ctime>

#include "platform/real/objects/clouds/aws_keys.hpp"

namespace tidewright::platform {
namespace {

Result<std::string> url_of(const std::string& bucket, const AwsProfile& profile, const std::string& region) {
  std::string endpoint = profile.endpoint("s3");
  const std::string style = profile.setting("s3.addressing_style");
  // AWS prefers the bucket in the host's name, but its certificate does not cover a name with dots.
  const bool is_in_host =
      style == "virtual" || (style != "path" && endpoint.empty() && bucket.find('.') == bucket.npos);
  // Servers other than AWS may have "tenant:bucket".
  TW_TRY(check_bucket_name(bucket, endpoint.empty() || is_in_host ? "" : ":"));
  if (endpoint.empty()) {
    const bool is_dual = is_true(profile.setting("use_dualstack_endpoint", {"AWS_USE_DUALSTACK_ENDPOINT"})) ||
                         is_true(profile.setting("s3.use_dualstack_endpoint"));
    const bool is_fips = is_true(profile.setting("use_fips_endpoint", {"AWS_USE_FIPS_ENDPOINT"}));
    endpoint = fmt::format("https://s3{}{}.{}.{}", is_fips ? "-fips" : "", is_dual ? ".dualstack" : "",
                           region, aws_domain(region));
  }
  if (!is_in_host) return fmt::format("{}/{}", endpoint, bucket);
  return endpoint.insert(endpoint.find("://") + 3, bucket + ".");
}

bool is_about_the_token(const HttpResponse& response) {
  const std::string code = response.error_code();
  return code == "ExpiredToken" || code == "InvalidToken" || code == "TokenRefreshRequired";
}

}  // namespace

AwsProfile Aws::Settings::profile_of(const std::string& bucket) const {
  if (config.profiles.contains("s3://" + bucket)) return {config, "s3://" + bucket};
  const std::string name = first_variable({"AWS_PROFILE", "AWS_DEFAULT_PROFILE"});
  return {config, name.empty() ? "default" : name, true};
}

Result<std::shared_ptr<Aws::Settings>> Aws::settings() {
  const std::lock_guard lock(mutex_);
  if (const auto now = std::chrono::steady_clock::now(); !settings_ || now - read_at_ > settings_lifetime) {
    Result<AwsConfig> config = AwsConfig::read();
    TW_TRY(config);
    if (!settings_ || settings_->config != *config) {
      settings_ = std::make_shared<Settings>();
      settings_->config = std::move(*config);
    }
    read_at_ = now;
  }
  return settings_;
}

Aws::Keys& Aws::keys_of(Settings& settings, const AwsProfile& profile) {
  const std::lock_guard lock(mutex_);
  return settings.keys[profile.name];
}

std::string Aws::region_of(const std::string& bucket, const AwsProfile& profile) {
  const std::lock_guard lock(mutex_);
  const auto known = regions_.find(bucket);
  return known == regions_.end() ? profile.region() : known->second;
}

Result<HttpRequest> Aws::request(const std::string& bucket, const std::string& key) {
  const auto present = settings();
  TW_TRY(present);
  const AwsProfile profile = (*present)->profile_of(bucket);
  const std::string region = region_of(bucket, profile);
  const Result<std::string> url = url_of(bucket, profile, region);
  TW_TRY(url);
  HttpRequest request{.url = *url + "/" + percent_encoded(key, "/"),
                      .browses = false,
                      .is_for_s3 = true,
                      .ca_file = profile.ca_file()};
  if (is_true(first_variable({"AWS_NO_SIGN_REQUEST"}))) return request;

  Keys& held = keys_of(**present, profile);
  const std::lock_guard lock(held.mutex);
  const Result<AwsKeys> keys = held.renewed.get([&] { return find_aws_keys(http_, profile); });
  TW_TRY(keys);
  if (keys->id.empty()) return request;
  request.signing = {"s3", region, *keys};
  if (profile.setting("request_payer", {"AWS_REQUEST_PAYER"}) == "requester")
    request.headers = {"x-amz-request-payer: requester"};
  return request;
}

bool Aws::learn(const std::string& bucket, const HttpRequest&, const HttpResponse& response) {
  const auto present = settings();
  if (!present) return false;
  if (is_about_the_token(response)) {
    Keys& held = keys_of(**present, (*present)->profile_of(bucket));
    const std::lock_guard lock(held.mutex);
    held.renewed.doubt();
    return true;
  }
  // S3 names a bucket's region when it is asked in another. That becomes part of a host's name.
  std::string region = response.header("x-amz-bucket-region");
  if (region.empty()) region = xml_element(response.error_body, "Region");
  if (region.empty() || region.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != region.npos)
    return false;
  const std::lock_guard lock(mutex_);
  regions_[bucket] = region;
  return response.status <= 400;
}

std::string Aws::advice(const HttpRequest& request, const HttpResponse& response) const {
  if (!request.signing) return "this machine has no AWS keys for it, or is told to use none";
  if (is_about_the_token(response))
    return "this machine's AWS session token has expired or is wrong; renew it";
  // S3 refuses a signature that is dated over 15 minutes from its own time.
  std::tm date{};
  if (::strptime(response.header("date").c_str(), "%a, %d %b %Y %T", &date) != nullptr)
    if (const std::time_t minutes = std::abs(::timegm(&date) - std::time(nullptr)) / 60; minutes >= 15)
      return fmt::format("this machine's clock is {} minutes from the server's; set it right", minutes);
  return fmt::format("check this machine's AWS keys. If the bucket is public, set AWS_NO_SIGN_REQUEST=true{}",
                     request.headers.empty() ? "; if its readers pay, AWS_REQUEST_PAYER=requester" : "");
}

}  // namespace tidewright::platform
