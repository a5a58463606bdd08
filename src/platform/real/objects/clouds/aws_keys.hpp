// AWS's chain of sources of keys, in the order of its own tools. But this has no metadata address of its own:
// it asks a container's or an instance's service only at an address that a setting gives.
#pragma once

#include "platform/real/objects/clouds/aws_config.hpp"
#include "platform/real/objects/clouds/secrets.hpp"

namespace tidewright::platform {

// They are empty if nothing gives any. It may ask servers, or run a program.
Result<Lease<AwsKeys>> find_aws_keys(Http& http, const AwsProfile& profile);

}  // namespace tidewright::platform
