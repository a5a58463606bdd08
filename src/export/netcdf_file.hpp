// An export as one NetCDF-4 file. Trajectories are not compressed: zlib would be slower than all the rest.
#pragma once

#include <filesystem>

#include "export/bands.hpp"

namespace tidewright::exports {

class NetcdfFile {
 public:
  NetcdfFile(std::filesystem::path path, const Schema& schema) : path_(std::move(path)), schema_(schema) {}
  ~NetcdfFile();
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;

  Result<> create();
  Result<> write(const Band& band);
  // `place` is counted in chunks, and `values` fill a whole one.
  Result<> write(std::size_t variable, const Shape& place, ByteView values);
  // Closes and syncs it.
  Result<> finish(const Attributes& global);

  // If given, the records go here and not to the file, which is then not synced. Each piece of a variable
  // follows a line with the bytes of the whole, the piece's first byte, its bytes, and the name.
  std::FILE* record_pipe = nullptr;

 private:
  int close();
  Result<> checked(int status) const;
  Result<> pipe(const Band& band, std::size_t variable) const;
  Result<> define(const Variable& variable);
  Result<> describe(int variable, const Attributes& attributes);

  std::filesystem::path path_;
  const Schema& schema_;
  int file_ = -1;
  std::int64_t hdf5_file_ = -1;  // a reference of our own
};

}  // namespace tidewright::exports
