// An export as a Zarr store, in version 2 of the format, which old and new readers both take.
// A band is one chunk of each variable, so any number of machines may write bands at once.
#pragma once

#include <filesystem>
#include <memory>

#include "export/bands.hpp"

namespace tidewright::exports {

class BucketDraftWriter;

// The folder is a Draft's content. For one thread at a time.
class ZarrStore {
 public:
  ZarrStore(std::filesystem::path folder, const Schema& schema);
  ~ZarrStore();

  Result<> create() const;
  // Writing a band twice is harmless.
  Result<> write(const Band& band) const;
  // `place` is counted in chunks, and `values` fill a whole one.
  Result<> write(std::size_t variable, const Shape& place, ByteView values) const;
  // In a bucket, what has been written is there only after this.
  Result<> flush() const;
  // Writes the metadata, without which no reader opens the store, and syncs it. Readers take a missing chunk
  // for padding, so this checks that a folder has them all. A bucket's draft is checked as it is published.
  Result<> finish(const Attributes& global) const;

 private:
  Result<> put(const std::string& name, Bytes bytes) const;

  std::filesystem::path folder_;
  const Schema& schema_;
  std::unique_ptr<BucketDraftWriter> bucket_;  // null for a folder
};

}  // namespace tidewright::exports
