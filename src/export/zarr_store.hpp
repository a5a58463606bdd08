// An export as a Zarr store, in version 2 of the format, which old and new readers both take.
// A band is one chunk of each variable, so any number of machines may write bands at once.
#pragma once

#include <filesystem>
#include <set>

#include "export/bands.hpp"
#include "platform/real/transfers.hpp"

namespace tidewright::exports {

// The folder is a Draft's content. For one thread at a time.
class ZarrStore {
 public:
  ZarrStore(std::filesystem::path folder, const Schema& schema)
      : folder_(std::move(folder)), schema_(schema) {}

  Result<> create() const;
  // Writing a band twice is harmless.
  Result<> write(const Band& band) const;
  // `place` is counted in chunks, and `values` fill a whole one.
  Result<> write(std::size_t variable, const Shape& place, ByteView values) const;
  // In a bucket, what has been written is there only after this.
  Result<> flush() const { return uploads_.finish(); }
  // Checks that every band is there, since readers take a missing one for padding. Then writes the
  // metadata, without which no reader opens the store, and syncs it.
  Result<> finish(const Attributes& global) const;

 private:
  std::filesystem::path chunk_path(const Variable& variable, const Shape& place) const;
  bool is_in_bucket() const;
  Result<> put(const std::filesystem::path& path, Bytes bytes) const;

  std::filesystem::path folder_;
  const Schema& schema_;
  mutable platform::Transfers uploads_{32, 48 * MiB};
};

// Whether we wrote that store, and nobody has added to it or changed its metadata.
bool is_as_exported(const std::filesystem::path& store);
// The names of a store's documents, from the text of its .zmetadata. None unless we wrote that.
std::set<std::string> documents_of_export(const std::string& metadata);

}  // namespace tidewright::exports
