// A NetCDF file, open for reading. netCDF-C is not thread-safe, so an open Dataset holds a lock on the
// whole library: keep it briefly, and never open two on one thread.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace tidewright::field::netcdf {

// For code that calls the library without a Dataset.
[[nodiscard]] std::unique_lock<std::mutex> lock_library();

struct Dimension {
  int id = 0;
  std::string name;
  std::size_t length = 0;
};

// A variable of a Dataset that is still open.
struct Array {
  int file = 0, id = 0;
  std::string name;
  int type = 0;  // nc_type
  std::vector<Dimension> dimensions;

  std::string text(const char* attribute) const;             // empty if there is none
  std::vector<double> numbers(const char* attribute) const;  // likewise
  double number(const char* attribute, double otherwise) const;
  int type_of(const char* attribute) const;
  std::optional<std::vector<double>> values() const;  // all of them, unpacked
  std::vector<std::size_t> chunk_shape() const;       // its whole shape, if it has no chunks
  bool filtered() const;                              // so that a chunk can only be read whole
  std::size_t value_bytes() const;
};

class Dataset {
 public:
  // The error is `unavailable`, and gives the library's reason.
  static Result<Dataset> open(const std::string& path);
  Dataset(Dataset&&) = default;
  ~Dataset();

  int id() const { return id_; }
  std::optional<Array> find(const std::string& name) const;
  Array array(int variable) const;
  int array_count() const;

 private:
  Dataset(std::unique_lock<std::mutex> lock, int id) : lock_(std::move(lock)), id_(id) {}

  std::unique_lock<std::mutex> lock_;
  int id_;
};

}  // namespace tidewright::field::netcdf
