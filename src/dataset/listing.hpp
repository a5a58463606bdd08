// The variables that a field's files hold, as their headers tell.
#pragma once

#include "dataset/cf/producers.hpp"
#include "dataset/paths.hpp"

namespace tidewright::dataset {

struct Listing {
  struct Variable : Array {
    std::string units;  // the job's, or else its own
    bool has_levels = false;
    std::vector<cf::Recognised> producers;
    std::map<std::string, double> grib_levels;  // one of each kind that it is on

    void add_grib_level(const std::string& kind, double level);
  };
  std::map<std::string, Variable> variables;  // those that may be fields, each as its first file has it
  bool is_whole = true;                       // if not, a store would not list its arrays
  bool may_be_stale = false;                  // a store's only list is its consolidated metadata

  void add(const Listing& later);
};

// It reads no values.
Listing list_variables(Means means, const Container& container, const Request& request);

// Of the request, only the format and the units count. It reads the header of each of those files.
Result<Listing> list_variables(platform::Objects& objects, const Request& request, const Matches& matches);

// For Request::sampled_variables, and whether a file has more than those.
std::map<std::string, bool> names_and_levels_in(const Listing& listing);
bool has_more_than_sampled(Means means, const Container& container, const Request& request);

}  // namespace tidewright::dataset
