#pragma once

#include <filesystem>

#include "base/result.hpp"

namespace tidewright::deploy {

// The etcd to run. Bad input if it is not the version that we are tested with, since we read its private
// files.
Result<std::filesystem::path> find_etcd();

// The same, for those who can do without etcd for now: it passes if there is none.
Result<> check_etcd_version();

}  // namespace tidewright::deploy
