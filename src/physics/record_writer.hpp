// Turns what a physics records into a record's bytes.
#pragma once

#include <tidewright/physics.hpp>

#include "job/job.hpp"
#include "physics/complaint.hpp"

namespace tidewright::physics {

class RecordWriter final : public Recorder {
 public:
  // If the job has no columns yet, the first record defines them.
  RecordWriter(const job::Job& job, Complaint& complaint);

  void begin();
  void end();
  const Bytes& record() const { return record_; }
  const std::vector<job::Column>& columns() const { return columns_; }

 private:
  using Type = job::Column::Type;

  void put(std::string_view name, double value, std::string_view units) override;
  void put(std::string_view name, float value, std::string_view units) override;
  void put(std::string_view name, std::int64_t value, std::string_view units) override;
  void put(std::string_view name, std::int32_t value, std::string_view units) override;
  void put_position(const Vec& position, bool as_floats) override;
  void put_value(std::string_view name, Type type, auto value, std::string_view units);
  void write(auto value);
  void define(job::Column column);

  const field::Description& field_;
  Complaint& complaint_;
  std::vector<job::Column> columns_;
  bool defining_;
  Bytes record_;
  std::size_t next_column_ = 0, next_byte_ = 0;
  std::optional<std::pair<std::size_t, bool>> known_position_;  // its first column, and whether in floats
};

}  // namespace tidewright::physics
