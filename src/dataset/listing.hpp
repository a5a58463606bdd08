// The variables that some files hold, for a client that cannot look into them itself.
#pragma once

#include "dataset/array.hpp"
#include "dataset/cf/request.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

struct Listing {
  std::map<std::string, Array> variables;  // those that may be fields
  bool is_whole = true;                    // if not, a store would not list its arrays
};

// Of the request, only the format and the patterns count. It reads every file's header.
Result<Listing> list_variables(platform::Objects& objects, const Request& request);

}  // namespace tidewright::dataset
