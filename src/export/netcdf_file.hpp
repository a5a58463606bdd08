// An export as one NetCDF-4 file. It is not compressed: zlib would be slower than everything else together.
#pragma once

#include <filesystem>

#include "export/bands.hpp"

namespace tidewright::exports {

class NetcdfFile {
 public:
  NetcdfFile(std::filesystem::path path, const Layout& layout) : path_(std::move(path)), layout_(layout) {}
  ~NetcdfFile();
  NetcdfFile(const NetcdfFile&) = delete;
  NetcdfFile& operator=(const NetcdfFile&) = delete;

  Result<> create();
  Result<> write(const Band& band);
  // Closes and syncs it.
  Result<> finish(const Attributes& global);

 private:
  Result<> checked(int status) const;
  Result<> define(const Variable& variable, const int* dimensions);
  Result<> describe(int variable, const Attributes& attributes);

  std::filesystem::path path_;
  const Layout& layout_;
  int file_ = -1;
};

}  // namespace tidewright::exports
