// The arrays of the request's mesh file, and else those of the wind's own.
#pragma once

#include <set>

#include "dataset/mesh/sheet.hpp"

namespace tidewright::dataset {

constexpr const char* roms_mask = "mask_rho";

// Which of its dimensions, of which it has two or more, are along x and y. Unless their names say, the last.
std::array<std::size_t, 2> horizontal_dimensions(const Array& array, const cf::Survey& wind);
field::MeshArray mesh_array(field::File file, field::Format format, const Array& array,
                            const cf::Survey& wind);

// One level of an array, with x fastest and NaN for what is missing.
struct Plane {
  std::size_t columns = 0, rows = 0;
  std::vector<float> values;
};

class SheetFiles {
 public:
  SheetFiles(platform::Objects& objects, const Request& request, const cf::Survey& wind)
      : objects_(objects), request_(request), wind_(wind) {}
  Result<> open(bool with_mesh = true);

  bool has(const std::string& name) const;
  std::optional<cf::Variable> variable(const std::string& name) const;  // if it is there, and holds numbers
  std::vector<std::string> names() const;
  Result<Array> header_of_wind() const;  // only the attributes of its whole file, which this opens again
  // At that `level` along the dimension `levels`, and the first place along any other. Empty if it is no
  // plane.
  Result<Plane> read_plane(const cf::Variable& variable, const Dimension* levels = nullptr,
                           std::uint64_t level = 0) const;
  // Two arrays with a number for each point, or two axes.
  Result<Sheet> read(const std::string& x, const std::string& y) const;
  Result<Sheet> read_mask(const std::string& name) const;                                      // into x
  const std::set<std::string>& names_read_from_wind() const { return names_read_from_wind_; }  // so far

 private:
  struct Opened {
    field::File file;
    field::Format format;
    std::shared_ptr<const Container> container;
  };
  struct Found {
    const Opened* in;
    const Array* array;
    std::string units;
  };

  Result<Found> find(const std::string& name) const;
  void note_read(const Found& found) const;
  Result<> read_into(Sheet& sheet, const Found& found) const;
  Result<Sheet> read_axes(const Found& x, const Found& y) const;

  platform::Objects& objects_;
  const Request& request_;
  const cf::Survey& wind_;
  std::vector<Opened> files_;
  mutable Pages pages_;
  mutable std::set<std::string> names_read_from_wind_;
};

}  // namespace tidewright::dataset
