#include "field/netcdf/dataset.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>

#include "base/bytes.hpp"
#include "field/netcdf/library.hpp"

namespace tidewright::field::netcdf {
namespace {

std::mutex library;

// Readers need no locks, and parallel file systems often have none. Set before any thread starts.
const int locking_off = ::setenv("HDF5_USE_FILE_LOCKING", "FALSE", 0);

// Classic files are read in blocks of this size: larger ones waste bytes, and smaller ones calls.
constexpr std::size_t block_bytes = 16 * KiB;

}  // namespace

std::unique_lock<std::mutex> lock_library() { return std::unique_lock(library); }

std::string Array::text(const char* attribute) const {
  nc_type kind = NC_NAT;
  std::size_t length = 0;
  if (nc_inq_att(file, id, attribute, &kind, &length) != NC_NOERR) return {};
  std::string text;
  if (kind == NC_CHAR) {
    text.resize(length);
    nc_get_att_text(file, id, attribute, text.data());
  } else if (char* one = nullptr;
             kind == NC_STRING && length == 1 && nc_get_att_string(file, id, attribute, &one) == NC_NOERR) {
    text = one ? one : "";
    nc_free_string(1, &one);
  }
  return boost::trim_copy(std::string(text.c_str()));  // some writers count the final zero
}

std::vector<double> Array::numbers(const char* attribute) const {
  std::size_t length = 0;
  if (nc_inq_attlen(file, id, attribute, &length) != NC_NOERR) return {};
  std::vector<double> numbers(length);
  if (nc_get_att_double(file, id, attribute, numbers.data()) != NC_NOERR) return {};
  return numbers;
}

double Array::number(const char* attribute, double otherwise) const {
  const std::vector<double> all = numbers(attribute);
  return all.empty() ? otherwise : all.front();
}

int Array::type_of(const char* attribute) const {
  nc_type kind = NC_NAT;
  nc_inq_atttype(file, id, attribute, &kind);
  return kind;
}

std::optional<std::vector<double>> Array::values() const {
  std::size_t count = 1;
  for (const Dimension& dimension : dimensions) count *= dimension.length;
  std::vector<double> values(count);
  if (count > 0 && nc_get_var_double(file, id, values.data()) != NC_NOERR) return std::nullopt;
  const double scale = number("scale_factor", 1), offset = number("add_offset", 0);
  for (double& value : values) value = value * scale + offset;
  return values;
}

std::vector<std::size_t> Array::chunk_shape() const {
  std::vector<std::size_t> shape(dimensions.size());
  int storage = NC_CONTIGUOUS;
  nc_inq_var_chunking(file, id, &storage, shape.data());
  for (std::size_t d = 0; d < shape.size(); ++d)
    if (storage != NC_CHUNKED || shape[d] > dimensions[d].length) shape[d] = dimensions[d].length;
  return shape;
}

bool Array::filtered() const {
  std::size_t filters = 0;
  return nc_inq_var_filter_ids(file, id, &filters, nullptr) == NC_NOERR && filters > 0;
}

std::size_t Array::value_bytes() const {
  std::size_t bytes = 0;
  nc_inq_type(file, type, nullptr, &bytes);
  return bytes;
}

Result<Dataset> Dataset::open(const std::string& path) {
  std::unique_lock lock = lock_library();
  int id = 0;
  std::size_t block = block_bytes;
  if (const int status = nc__open(path.c_str(), NC_NOWRITE, &block, &id); status != NC_NOERR)
    return unavailable(fmt::format("{} cannot be read: {}", path, nc_strerror(status)));
  return Dataset(std::move(lock), id);
}

Dataset::~Dataset() {
  if (lock_) nc_close(id_);
}

std::optional<Array> Dataset::find(const std::string& name) const {
  int variable = 0;
  if (nc_inq_varid(id_, name.c_str(), &variable) != NC_NOERR) return std::nullopt;
  return array(variable);
}

Array Dataset::array(int variable) const {
  Array array{id_, variable};
  char name[NC_MAX_NAME + 1] = "";
  int rank = 0, ids[NC_MAX_VAR_DIMS];
  nc_inq_var(id_, variable, name, &array.type, &rank, ids, nullptr);
  array.name = name;
  for (int d = 0; d < rank; ++d) {
    std::size_t length = 0;
    nc_inq_dim(id_, ids[d], name, &length);
    array.dimensions.push_back({ids[d], name, length});
  }
  return array;
}

int Dataset::array_count() const {
  int count = 0;
  nc_inq_nvars(id_, &count);
  return count;
}

}  // namespace tidewright::field::netcdf
