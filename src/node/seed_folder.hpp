// A vault for seeds in a folder: a subfolder for each job, and a sealed file for each piece.
#pragma once

#include <filesystem>

#include "control/seed_vault.hpp"
#include "platform/real/services.hpp"

namespace tidewright::node {

std::unique_ptr<control::SeedVault> make_seed_vault(platform::EventLoop& loop, std::filesystem::path folder);

}  // namespace tidewright::node
