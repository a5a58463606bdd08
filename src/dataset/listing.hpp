// The variables that a field's files hold, as their headers tell.
#pragma once

#include "dataset/cf/producers.hpp"
#include "dataset/cf/request.hpp"
#include "platform/objects.hpp"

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

// Of the request, only the format, the patterns and the units count. It reads every file's header.
Result<Listing> list_variables(platform::Objects& objects, const Request& request);

// That of the first file, which the others must share.
Result<field::Format> detect_format(platform::Objects& objects, const Request& request);

}  // namespace tidewright::dataset
