// s3:// URLs. A bucket is read under the profile called "s3://BUCKET" if there is one, and no variable
// overrules that, so one server's keys never go to another. Only AWS_NO_SIGN_REQUEST holds for all.
#pragma once

#include "platform/real/objects/clouds/aws_config.hpp"
#include "platform/real/objects/clouds/cloud.hpp"
#include "platform/real/objects/clouds/secrets.hpp"

namespace tidewright::platform {

class Aws final : public Cloud {
 public:
  explicit Aws(Http& http) : http_(http) {}

  Result<HttpRequest> request(const std::string& bucket, const std::string& key) override;
  bool learn(const std::string& bucket, const HttpRequest& request, const HttpResponse& response) override;
  std::string advice(const HttpRequest& request, const HttpResponse& response) const override;

 private:
  // Each has its own lock, so that a source that hangs holds up no other profile.
  struct Keys {
    std::mutex mutex;
    Renewed<AwsKeys> renewed;
  };
  // All that follows from one state of the files.
  struct Settings {
    AwsConfig config;
    std::map<std::string, Keys> keys;  // by profile

    AwsProfile profile_of(const std::string& bucket) const;
  };

  Result<std::shared_ptr<Settings>> settings();
  Keys& keys_of(Settings& settings, const AwsProfile& profile);
  std::string region_of(const std::string& bucket, const AwsProfile& profile);

  Http& http_;
  std::mutex mutex_;
  std::shared_ptr<Settings> settings_;
  std::chrono::steady_clock::time_point read_at_;
  std::map<std::string, std::string> regions_;  // by bucket
};

}  // namespace tidewright::platform
