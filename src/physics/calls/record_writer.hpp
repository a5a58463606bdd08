// Defines and checks the columns of what a physics records, and holds the bytes that a Packer makes of it.
#pragma once

#include <tidewright/physics.hpp>

#include "job/job.hpp"
#include "physics/calls/complaint.hpp"

namespace tidewright::physics {

// Whether a RecordWriter could have defined these.
bool are_sound(std::span<const job::Column> columns);

class RecordWriter final : public detail::ColumnKeeper {
 public:
  // If the job has no columns yet, the first record defines them.
  RecordWriter(const job::Job& job, Complaint& complaint);
  RecordWriter(const RecordWriter&) = delete;

  // Makes room for a Packer to write so many records.
  void begin(std::size_t count);
  // Those, one after another.
  ByteView records() const { return {room_.data(), count_ * record_bytes_}; }
  const std::vector<job::Column>& columns() const { return columns_; }

 private:
  void expect(const detail::Column* next, std::string_view name, detail::ColumnType type,
              std::string_view units) override;
  void expect_position(const detail::Column* next, detail::ColumnType type) override;
  void expect_end(const detail::Column* next) override;
  void define(job::Column column);
  void show_columns();

  const field::Description& field_;
  Complaint& complaint_;
  std::vector<job::Column> columns_;
  std::vector<detail::Column> shown_;  // the same for a Packer, which never move
  std::size_t record_bytes_, count_ = 0;
  Bytes room_;
};

}  // namespace tidewright::physics
