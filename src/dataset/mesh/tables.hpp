// Some grids need tables that are too large to ride in a job. Each node makes them from the files.
#pragma once

#include "field/description.hpp"

namespace tidewright::dataset {

using GridTables = std::shared_ptr<const field::Locator>;

// Blocks, and is safe on any thread. The errors are those of Dataset::read().
Result<GridTables> read_grid_tables(platform::Objects& objects, const field::Description& field);

// Lets the jobs on one grid share its tables. A field only refers to them, since a node remembers jobs that
// have ended. For one thread.
class KnownGrids {
 public:
  // Points the field at its tables, and returns them to be held while it is used. They are null if it needs
  // none. Nothing, if they must be read first.
  std::optional<GridTables> lend_to(const field::Description& field);
  void add(const field::Description& field, const GridTables& tables);

 private:
  std::map<std::uint64_t, GridTables::weak_type> by_hash_;
};

}  // namespace tidewright::dataset
