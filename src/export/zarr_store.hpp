// An export as a Zarr store, in version 2 of the format, which old and new readers both take.
// A band is one chunk of each variable, so any number of machines may write bands at once.
#pragma once

#include <filesystem>

#include "export/bands.hpp"

namespace tidewright::exports {

// The folder is a Draft's content.
class ZarrStore {
 public:
  ZarrStore(std::filesystem::path folder, const Layout& layout)
      : folder_(std::move(folder)), layout_(layout) {}

  Result<> create() const;
  // Writing a band twice is harmless.
  Result<> write(const Band& band) const;
  // Checks that every chunk is there, since readers take a missing one for padding. Then writes the
  // metadata, without which no reader opens the store, and syncs it.
  Result<> finish(const Attributes& global) const;

 private:
  std::filesystem::path chunk_path(const Variable& variable, std::uint64_t band) const;

  std::filesystem::path folder_;
  const Layout& layout_;
};

}  // namespace tidewright::exports
