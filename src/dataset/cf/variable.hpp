// An array with what CF attaches to it: its coordinates, and the part that each dimension plays.
#pragma once

#include <functional>

#include "dataset/cf/request.hpp"
#include "dataset/cf/sgrid.hpp"
#include "dataset/container.hpp"
#include "field/decision.hpp"

namespace tidewright::dataset::cf {

enum Role { x, y, z, time, member, unknown };  // in the order of Layout::dimension

using Words = std::initializer_list<std::string_view>;

// The words are in lower case, and the text in any.
bool is_any_of(const std::string& text, Words words);
bool has_any_of(const std::string& text, Words words);
bool starts_with_word(const std::string& text, std::string_view word);
bool is_longitude_unit(const std::string& units);
std::string units_in_file(const Array& array);  // whatever the job says

tl::unexpected<Error> refusal(const std::string& path, const std::string& variable,
                              const std::string& problem_and_remedy);

// What the variables of one container have worked out about the coordinates that they share. For one thread.
struct SharedCoordinates {
  std::map<const Array*, Role> roles;                                          // by their signs
  std::map<std::tuple<const Array*, Role, bool>, std::vector<double>> values;  // by role, and being an axis
};

// It refers to all that it is given.
class Variable {
 public:
  Variable(Means means, const Container& container, const Array& array, const std::string& path,
           const Request& request, SharedCoordinates* shared = nullptr);

  // Finds the part of each dimension, in roles.cpp. Call it first. A ring grid's dimension of `cells` is its
  // x, and it has no y.
  Result<> find_roles(std::optional<int> cells = std::nullopt);

  // The same variable, described otherwise. Its own values cannot be read through that.
  Variable with_header(const Array& header) const {
    return {means_, container_, header, path_, request_, shared_};
  }

  const Container& container() const { return container_; }
  const Array& array() const { return array_; }
  const std::string& path() const { return path_; }
  const Request& request() const { return request_; }
  const std::array<std::int8_t, 5>& dimensions() const { return dimensions_; }
  const Dimension* dimension(Role role) const;                             // null if it has none
  const Array* coordinate(Role role) const { return coordinates_[role]; }  // likewise
  // What its `coordinates` attribute names, and the coordinates of its dimensions.
  const std::vector<const Array*>& attached() const { return attached_; }

  const std::optional<Topology>& topology() const { return topology_; }

  std::string units_of(const Array& array) const;
  Role role_of(const Array& coordinate) const;
  Role role_of(const Dimension& dimension) const;  // as far as the file says
  bool is_forecast_period(const Array& coordinate) const;
  // Unpacked. It refuses missing values.
  Result<std::vector<double>> values_of(const Array& coordinate) const;
  // Gives `take` all the values of a coordinate with one dimension of any length: unpacked, and some at a
  // time.
  Result<> scan(const Array& coordinate, const std::function<Result<>(std::span<const double>)>& take) const;
  // Unpacked, with NaN for what is missing. The box must lie within the array, and not be empty.
  Result<std::vector<float>> box_of(const Array& other, const Shape& start, const Shape& count) const;
  Result<std::vector<double>> exact_box_of(const Array& other, const Shape& start, const Shape& count) const;
  Result<std::vector<std::string>> labels_of(const Array& text) const;  // as Container::labels()
  // Adds a few values from along its diagonal. Those that are missing are NaN. All are from that `place`
  // along the dimension `flat`, if one is given.
  Result<> add_samples(const Array& coordinate, std::vector<double>& samples, int flat = -1,
                       std::uint64_t place = 0) const;
  tl::unexpected<Error> refuse(const std::string& problem_and_remedy) const {
    return refusal(path_, array_.name, problem_and_remedy);
  }
  // Notes what was taken from the metadata, and on what evidence, for `describe`.
  void decide(field::Decision decision) const { field::add(decisions_, std::move(decision)); }
  const field::Decisions& decisions() const { return decisions_; }

 private:
  const Array* coordinate_of(const Dimension& dimension) const;
  Role role_by_signs(const Array& coordinate) const;
  // A copy of one of the container's arrays may differ from it, so nothing is shared about that.
  bool is_shared(const Array& coordinate) const;
  Result<> assign_left_over(std::vector<int> left_over, bool has_cells);
  void assign(Role role, int d);

  Means means_;
  const Container& container_;
  const Array& array_;
  const std::string& path_;
  const Request& request_;
  SharedCoordinates* const shared_;  // may be null
  const std::optional<Topology> topology_ = find_topology(container_, array_);
  std::vector<const Array*> attached_;
  std::array<std::int8_t, 5> dimensions_{-1, -1, -1, -1, -1};
  std::array<const Array*, 5> coordinates_{};
  mutable field::Decisions decisions_;
};

// Whether it has this dimension.
bool spans(const Array& array, const Dimension* dimension);

// A coordinate with that part which is a single number.
const Array* find_lone(const Variable& variable, Role role);

}  // namespace tidewright::dataset::cf
