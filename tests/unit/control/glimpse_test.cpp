#include <gtest/gtest.h>

#include "control/messages.hpp"

namespace tidewright::control {

TEST(Glimpse, TellsQuestionsThatOnlyReadFromAllElse) {
  for (const Question& question :
       {Question(ask::Status{}), Question(ask::Cluster{}), Question(ask::Locate{})})
    EXPECT_TRUE(glimpse_request(frame_of({7, question})).value().only_reads);
  for (const Question& question :
       {Question(ask::UploadSeeds{}), Question(ask::Submit{}), Question(ask::Cancel{}),
        Question(ask::Delete{}), Question(ask::Crashed{})}) {
    const Glimpse glimpse = glimpse_request(frame_of({7, question})).value();
    EXPECT_EQ(glimpse.number, 7U);
    EXPECT_FALSE(glimpse.only_reads);
  }
  for (const Message& message : {Message(Reply{}), Message(Report{}), Message(Bundle{}), Message(Pulse{})})
    EXPECT_FALSE(glimpse_request(encode(message)));
}

}  // namespace tidewright::control
