#include "platform/real/objects/clouds/aws_keys.hpp"

#include <fmt/format.h>

#include <ctime>
#include <nlohmann/json.hpp>
#include <regex>

namespace tidewright::platform {
namespace {

using Found = Result<Lease<AwsKeys>>;

constexpr int roles_max = 8;  // in one chain

// From a time such as 2024-05-01T12:00:00.5+02:00.
std::optional<std::chrono::seconds> time_until(const std::string& text) {
  std::tm date{}, zone{};
  const char* rest = ::strptime(text.c_str(), "%Y-%m-%dT%T", &date);
  if (rest == nullptr) return std::nullopt;
  ::strptime(rest + std::strspn(rest, ".0123456789"), "%z", &zone);
  return std::chrono::seconds(::timegm(&date) - zone.tm_gmtoff - std::time(nullptr));
}

// All sources call the parts by these names.
Found keys_from(const std::string& source, const std::function<std::string(const char*)>& part) {
  const AwsKeys keys{part("AccessKeyId"), part("SecretAccessKey"),
                     part("SessionToken").empty() ? part("Token") : part("SessionToken")};
  if (keys.id.empty() || keys.secret.empty())
    return unavailable(source + " gave no AccessKeyId and SecretAccessKey");
  return Lease<AwsKeys>{keys, time_until(part("Expiration"))};
}

Found keys_in_json(const std::string& source, const Result<std::string>& text) {
  TW_TRY(text);
  const auto answer = nlohmann::json::parse(*text, nullptr, false);
  return keys_from(source, [&](const char* name) { return text_in(answer, name); });
}

// The parts of a key must come from one place.
std::optional<Lease<AwsKeys>> keys_in(const std::map<std::string, AwsSection>& file,
                                      const std::string& name) {
  if (!file.contains(name) || file.at(name)["aws_access_key_id"].empty()) return std::nullopt;
  const AwsSection& section = file.at(name);
  return Lease<AwsKeys>{
      {section["aws_access_key_id"], section["aws_secret_access_key"],
       section[section["aws_session_token"].empty() ? "aws_security_token" : "aws_session_token"]}};
}

Found ask_sts(Http& http, const AwsProfile& profile, const AwsProfile& role,
              std::map<std::string, std::string> form, const std::optional<AwsKeys>& keys) {
  const std::string region = profile.region(), endpoint = profile.endpoint("sts");
  const std::string session = role.setting("role_session_name", {"AWS_ROLE_SESSION_NAME"});
  form.insert({{"Version", "2011-06-15"},
               {"RoleSessionName", session.empty() ? "tidewright" : session},
               {"DurationSeconds", role.setting("duration_seconds")}});
  HttpRequest request{.url = endpoint.empty() ? fmt::format("https://sts.{}.{}/", region, aws_domain(region))
                                              : endpoint + "/",
                      .form = std::move(form),
                      .ca_file = profile.ca_file()};
  if (keys) request.signing = {"sts", region, *keys};
  const std::string source = "AWS's token service";
  const Result<std::string> answer = secret_from_server(source, http, request);
  TW_TRY(answer);
  return keys_from(source, [&](const char* name) { return xml_element(*answer, name); });
}

Found from_container(Http& http, const std::string& url) {
  // As in AWS's tools, its token travels in the clear only to this machine or to the containers' agent.
  static const std::regex allowed(
      R"(https://.*|http://(localhost|127(\.\d+){3}|\[::1\]|169\.254\.170\.23?|\[fd00:ec2::23\])(:\d+)?(/.*)?)");
  if (url.size() > 2 * KiB || !std::regex_match(url, allowed))
    return unavailable(
        "set AWS_CONTAINER_CREDENTIALS_FULL_URI to the containers' agent, or to an https:// URL");
  const std::string file = first_variable({"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"});
  const Result<std::string> token = file.empty()
                                        ? first_variable({"AWS_CONTAINER_AUTHORIZATION_TOKEN"})
                                        : secret_in_file("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", file);
  TW_TRY(token);
  HttpRequest request{.url = url, .avoids_proxies = true};
  if (!token->empty()) request.headers = {"Authorization: " + *token};
  const std::string source = "the container's credentials service";
  return keys_in_json(source, secret_from_server(source, http, request));
}

std::string instance_endpoint(const AwsProfile& profile) {
  if (is_true(first_variable({"AWS_EC2_METADATA_DISABLED"}))) return "";
  const std::string url =
      profile.setting("ec2_metadata_service_endpoint", {"AWS_EC2_METADATA_SERVICE_ENDPOINT"});
  // That service speaks nothing else.
  return (url.empty() || !Url(url).scheme.empty() ? "" : "http://") +
         url.substr(0, url.find_last_not_of('/') + 1);
}

// By version 2 of its protocol.
Found from_instance(Http& http, const std::string& endpoint) {
  if (endpoint.empty())
    return unavailable("an instance's role needs ec2_metadata_service_endpoint in the AWS profile");
  const std::string source = "the instance's metadata service";
  const Result<std::string> token =
      secret_from_server(source, http,
                         {.url = endpoint + "/latest/api/token",
                          .put = true,
                          .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 300"},
                          .avoids_proxies = true});
  TW_TRY(token);
  HttpRequest request{.url = endpoint + "/latest/meta-data/iam/security-credentials/",
                      .headers = {"X-aws-ec2-metadata-token: " + *token},
                      .avoids_proxies = true};
  const Result<std::string> role = secret_from_server(source, http, request);
  TW_TRY(role);
  request.url += percent_encoded(role->substr(0, role->find('\n')), "+=,@");
  return keys_in_json(source, secret_from_server(source, http, request));
}

Lease<AwsKeys> from_variables() {
  return {{first_variable({"AWS_ACCESS_KEY_ID"}), first_variable({"AWS_SECRET_ACCESS_KEY"}),
           first_variable({"AWS_SESSION_TOKEN", "AWS_SECURITY_TOKEN"})}};
}

// The chosen profile has the region and the endpoints, for all the roles that it leads to.
class Chain {
 public:
  Chain(Http& http, const AwsProfile& chosen) : http_(http), chosen_(chosen) {}

  Found find() {
    if (!chosen_.variable({"AWS_ACCESS_KEY_ID"}).empty()) return from_variables();
    if (Found found = from_profile(chosen_); !found || !found->secret.id.empty()) return found;
    if (const std::string url = chosen_.variable({"AWS_CONTAINER_CREDENTIALS_FULL_URI"}); !url.empty())
      return from_container(http_, url);
    const std::string endpoint = instance_endpoint(chosen_);
    return endpoint.empty() ? Lease<AwsKeys>() : from_instance(http_, endpoint);
  }

 private:
  Found from_profile(const AwsProfile& profile) {
    if (!profile.setting("role_arn").empty() && profile.setting("web_identity_token_file").empty())
      return assume_role(profile);
    const std::string file = profile.setting("web_identity_token_file", {"AWS_WEB_IDENTITY_TOKEN_FILE"});
    if (file.empty()) return without_role(profile);
    const Result<std::string> token =
        secret_in_file("AWS_WEB_IDENTITY_TOKEN_FILE or web_identity_token_file", file);
    TW_TRY(token);
    return ask_sts(http_, chosen_, profile,
                   {{"Action", "AssumeRoleWithWebIdentity"},
                    {"RoleArn", profile.setting("role_arn", {"AWS_ROLE_ARN"})},
                    {"WebIdentityToken", *token}},
                   std::nullopt);
  }

  static Found without_role(const AwsProfile& profile) {
    if (!profile.setting("sso_role_name").empty()) return from_aws_program(profile);
    if (const auto keys = keys_in(profile.config.credentials, profile.name)) return *keys;
    if (const std::string command = profile.setting("credential_process"); !command.empty()) {
      const std::string source = fmt::format("the credential_process of AWS's profile \"{}\"", profile.name);
      return keys_in_json(source, secret_from_command(source, {"/bin/sh", "-c", command}));
    }
    return keys_in(profile.config.profiles, profile.name).value_or(Lease<AwsKeys>());
  }

  // A person signs in through that program, which keeps and renews the session.
  static Found from_aws_program(const AwsProfile& profile) {
    const std::string source = fmt::format("`aws configure export-credentials --profile {}`", profile.name);
    return keys_in_json(source,
                        secret_from_command(source, {"aws", "configure", "export-credentials", "--profile",
                                                     profile.name, "--format", "process"}));
  }

  Found assume_role(const AwsProfile& role) {
    if (++roles_ > roles_max)
      return unavailable("the source_profile of AWS's profiles goes round in a circle");
    if (!role.setting("mfa_serial").empty()) return from_aws_program(role);
    const Found source = source_of(role);
    TW_TRY(source);
    if (source->secret.id.empty())
      return unavailable(fmt::format(
          "AWS's profile \"{}\" has a role_arn, but no source_profile or credential_source with keys",
          role.name));
    return ask_sts(http_, chosen_, role,
                   {{"Action", "AssumeRole"},
                    {"RoleArn", role.setting("role_arn")},
                    {"ExternalId", role.setting("external_id")}},
                   source->secret);
  }

  Found source_of(const AwsProfile& role) {
    const std::string kind = role.setting("credential_source");
    if (kind == "Environment") return from_variables();
    if (kind == "Ec2InstanceMetadata") return from_instance(http_, instance_endpoint(chosen_));
    if (kind == "EcsContainer")
      return from_container(http_, first_variable({"AWS_CONTAINER_CREDENTIALS_FULL_URI"}));
    const AwsProfile source{role.config, role.setting("source_profile")};
    return source.setting("aws_access_key_id").empty() ? from_profile(source) : without_role(source);
  }

  Http& http_;
  const AwsProfile& chosen_;
  int roles_ = 0;
};

}  // namespace

Found find_aws_keys(Http& http, const AwsProfile& profile) { return Chain(http, profile).find(); }

}  // namespace tidewright::platform
