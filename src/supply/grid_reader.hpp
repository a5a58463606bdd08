// Reads the tables of a job's grid, if it has any that this node lacks. It tries again while their file is
// away.
#pragma once

#include "dataset/mesh/tables.hpp"
#include "supply/shelf.hpp"

namespace tidewright::supply {

class GridReader {
 public:
  // `on_read` follows a read that has succeeded.
  GridReader(platform::Platform platform, dataset::KnownGrids& known, std::shared_ptr<Shelf> shelf,
             std::function<void()> on_read);

  bool is_done() const { return shelf_->grid_tables.has_value(); }
  const std::optional<Error>& trouble() const { return trouble_; }

 private:
  void begin();
  void watch();

  platform::Platform platform_;
  dataset::KnownGrids& known_;
  const std::shared_ptr<Shelf> shelf_;
  const std::function<void()> on_read_;
  const std::unique_ptr<platform::Alarm> retry_ = platform_.clock.alarm([this] { begin(); });
  const std::unique_ptr<platform::Alarm> watcher_ = platform_.clock.alarm([this] { watch(); });
  const std::shared_ptr<Headway> headway_ = std::make_shared<Headway>();
  const std::shared_ptr<char> alive_ = std::make_shared<char>();
  int failures_ = 0, silent_ticks_ = 0;
  std::optional<Error> trouble_;
};

}  // namespace tidewright::supply
