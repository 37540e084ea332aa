// Every frame of the data and control protocols: what decodes must encode to the same bytes.
// A control frame may have fields that are skipped, so there it is the
// encoding that must be stable.
#include "fuzzer.hpp"
#include "protocol/control.hpp"
#include "protocol/data_messages.hpp"

namespace farheap {
namespace {

template <class Message>
void check_round_trip(std::string_view input) {
  if (const auto message = protocol::decode<Message>(input)) {
    FARHEAP_CHECK(protocol::encode(*message) == input);
  }
}

}  // namespace

void fuzz(std::string_view input) {
  check_round_trip<protocol::DataRequest>(input);
  check_round_trip<protocol::DataReply>(input);
  check_round_trip<protocol::HeapRecord>(input);
  if (const auto message = protocol::decode_control(input)) {
    const std::string frame = protocol::encode_control(*message);
    FARHEAP_CHECK(protocol::encode_control(protocol::decode_control(frame).value()) == frame);
  }
}

}  // namespace farheap
