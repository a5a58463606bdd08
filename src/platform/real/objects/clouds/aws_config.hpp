// AWS's shared config and credentials files, as its own tools read them.
#pragma once

#include <map>
#include <string>

#include "base/result.hpp"

namespace tidewright::platform {

struct AwsSection {
  std::map<std::string, std::string> values;  // by name in lower case; a nested one as "s3.endpoint_url"

  std::string operator[](const std::string& name) const;  // empty if it is not there
  bool operator==(const AwsSection&) const = default;
};

struct AwsConfig {
  std::map<std::string, AwsSection> profiles;  // of both files; the credentials file overrules the other
  std::map<std::string, AwsSection> credentials, services;

  // A file that is not there is empty. One that cannot be read is an error.
  static Result<AwsConfig> read();
  bool operator==(const AwsConfig&) const = default;
};

// A profile, with the variables that overrule it.
struct AwsProfile {
  const AwsConfig& config;
  std::string name;
  bool heeds_variables = false;

  std::string variable(std::initializer_list<const char*> names) const;
  std::string setting(const std::string& key, std::initializer_list<const char*> variables = {}) const;
  std::string region() const;
  std::string ca_file() const;
  // That of "s3" or "sts", with no slash at its end. Empty for AWS's own.
  std::string endpoint(const std::string& service) const;
};

// Such as "amazonaws.com".
const char* aws_domain(const std::string& region);

}  // namespace tidewright::platform
