// Turns what a physics records into a record's bytes.
#pragma once

#include <tidewright/physics.hpp>

#include "job/job.hpp"
#include "physics/calls/complaint.hpp"

namespace tidewright::physics {

// Whether a RecordWriter could have defined these.
bool are_sound(std::span<const job::Column> columns);

class RecordWriter final : public Recorder {
 public:
  // If the job has no columns yet, the first record defines them.
  RecordWriter(const job::Job& job, Complaint& complaint);

  void clear() { next_byte_ = 0; }
  void begin();
  void end();
  // Those made since clear(), one after another.
  ByteView records() const { return {room_.data(), next_byte_}; }
  const std::vector<job::Column>& columns() const { return columns_; }

 private:
  using Type = job::Column::Type;

  void put(std::string_view name, double value, std::string_view units) override;
  void put(std::string_view name, float value, std::string_view units) override;
  void put(std::string_view name, std::int64_t value, std::string_view units) override;
  void put(std::string_view name, std::int32_t value, std::string_view units) override;
  void put_position(const Vec& position, bool as_floats) override;
  void put_value(std::string_view name, Type type, auto value, std::string_view units);
  template <class Real>
  void put_position_as(Type type, const Vec& position);
  void write(auto value);
  void define_or_complain(std::string_view name, Type type, std::string_view units);
  void define(job::Column column);

  const field::Description& field_;
  Complaint& complaint_;
  std::vector<job::Column> columns_;
  bool defining_;
  std::size_t record_bytes_;
  Bytes room_;
  std::size_t next_column_ = 0, next_byte_ = 0;
  std::optional<std::pair<std::size_t, Type>> known_position_;  // its first column
};

}  // namespace tidewright::physics
