// One NetCDF file, GRIB file or Zarr store, opened: its arrays, and a way to read them. This is all that a
// format provides. It keeps no store, and is safe on any thread.
#pragma once

#include <memory>
#include <span>

#include "dataset/array.hpp"
#include "dataset/pages.hpp"
#include "field/files.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

// What a read may use.
struct Means {
  platform::Objects& objects;
  Pages& pages;
  std::size_t scratch_bytes_max = 32 * MiB;  // a piece that would need more is decoded a part at a time
};

// What a container is opened for.
struct Purpose {
  std::vector<std::string> variables;
  bool with_others = false;      // coordinates and whatever else there is, which only `submit` needs
  bool with_attributes = false;  // those of the whole file
};

// The records of an array that a run needs.
struct Needed {
  int dimension = -1;  // or none, for all
  std::uint64_t first = 0, last = 0;
  std::size_t pin_bytes_max = 0;
  bool wants_samples = false;               // it is read long after it is pinned
  std::uint64_t checksummed_bytes_max = 0;  // an array that costs no more to read gets checksums instead
  std::uint64_t checksums_max = 0;          // beyond one for each object
};

class Container {
 public:
  virtual ~Container() = default;

  const std::vector<Array>& arrays() const { return arrays_; }
  const Array* find(const std::string& name) const;
  bool is_listed() const { return is_listed_; }  // if not, it may have arrays that nobody asked for
  // Its only list is consolidated metadata, which may be older than some arrays; or it has none.
  bool may_hide_arrays() const { return !is_listed_ || !is_list_checked_; }
  // Of the whole file, if it was opened for them.
  const std::map<std::string, Attribute>& attributes() const { return attributes_; }

  // `array` is one of arrays(), of numbers and with no refusal, and the selections lie within it.
  // `unavailable` if an object cannot be read just now, and `failure` if it has changed or is damaged.
  virtual Result<> read(Means means, const Array& array, std::span<const Selection> selections) const = 0;
  // The stored number that is read where nothing was written, unless that is always a missing value.
  virtual std::optional<double> fill_of(const Array&) const { return std::nullopt; }
  // Whether any piece that the selections touch was written.
  virtual Result<bool> is_written(Means, const Array&, std::span<const Selection>) const { return true; }
  // The strings in an array of text, one for each place along its first dimension. None if they cannot be
  // made out.
  virtual Result<std::vector<std::string>> labels(Means, const Array&) const { return {}; }
  // For File::pins, where the array's pieces are objects of their own. An array that was opened with a pin
  // without checksums is pinned anew in the same records, and must be unchanged.
  virtual Result<Bytes> pin(platform::Objects&, const Array&, const Needed&) const { return Bytes{}; }
  // The most that it will come to hold.
  virtual std::size_t memory_bytes() const;

 protected:
  std::size_t index_of(const Array& array) const { return &array - arrays_.data(); }

  std::vector<Array> arrays_;
  std::map<std::string, Attribute> attributes_;
  bool is_listed_ = true, is_list_checked_ = true;
};

using OpenContainer = Result<std::shared_ptr<const Container>>;

// Cuts characters into `count` labels of one length, and takes off their padding.
std::vector<std::string> labels_in(std::string_view characters, std::size_t count);
constexpr std::size_t labels_bytes_max = 16 * MiB;  // of one array

// The error for bytes that make no sense.
tl::unexpected<Error> damaged(const std::string& path, const std::string& what);

// All the values of a small array, as stored. cf::values_of() unpacks them too.
Result<std::vector<double>> stored_values(Means means, const Container& container, const Array& array);

}  // namespace tidewright::dataset
