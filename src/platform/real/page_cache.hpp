// Keeps the kernel's cache from hiding damage on a device.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tidewright::platform {

// Best effort: the next read of that part of the file comes from its device.
void drop_from_cache(const std::filesystem::path& path, std::uint64_t offset, std::size_t size);

}  // namespace tidewright::platform
