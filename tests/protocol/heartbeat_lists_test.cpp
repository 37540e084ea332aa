#include "protocol/heartbeat_lists.hpp"

#include <gtest/gtest.h>

#include "protocol/control.hpp"

namespace farheap::protocol {
namespace {

Heartbeat with_lists(Epoch idle_since = 5) {
  return {.used_bytes = 1,
          .fills = {{1, 2, 3, 4, FillState::kStalled}},
          .copies = {{{1, 2}, {.idle_since = idle_since}}}};
}

TEST(HeartbeatLists, ComeLastInAnOrdinaryFrame) {
  const std::string frame = encode_with_lists({.used_bytes = 1}, encode_lists(with_lists()));
  EXPECT_EQ(encode_control(decode_control(frame).value()), encode_control(with_lists()));
}

TEST(HeartbeatLists, NeedNoDecodingWhileTheyStayTheSame) {
  const std::string lists = encode_lists(with_lists());
  LastLists last;
  last.remember(encode_with_lists({}, lists));
  const std::string frame = encode_with_lists({.used_bytes = 7}, lists);
  EXPECT_EQ(encode_control(last.decode_rest(frame).value()),
            encode_control(Heartbeat{.used_bytes = 7}));

  EXPECT_FALSE(last.decode_rest(encode_with_lists({}, encode_lists(with_lists(6)))));
  EXPECT_FALSE(last.decode_rest(encode_with_lists({}, "")));
  const std::string more = encode_lists({.fills = {{.heap = 9}}});
  EXPECT_FALSE(last.decode_rest(encode_with_lists({}, more + lists)));
  EXPECT_FALSE(last.decode_rest(frame + frame));
  EXPECT_FALSE(last.decode_rest(std::string_view(frame).substr(0, frame.size() - 1)));
}

TEST(HeartbeatLists, OfTwoMergedHeartbeatsAreTheLaterOnes) {
  Heartbeat earlier = with_lists(5);
  earlier.heaps = {{.heap = 1, .epoch = 1}, {.heap = 2, .epoch = 1}};
  earlier.unreached = {{.server = 3}};
  Heartbeat later = with_lists(6);
  later.heaps = {{.heap = 2, .epoch = 2}};
  const auto merged = merge_heartbeats(encode_control(earlier), encode_control(later));
  later.heaps.insert(later.heaps.begin(), earlier.heaps.begin(), earlier.heaps.end());
  EXPECT_EQ(encode_control(decode_control(merged.value()).value()), encode_control(later));

  EXPECT_TRUE(is_heartbeat(*merged));
  EXPECT_FALSE(is_heartbeat(encode_control(Nudge{})));
  EXPECT_FALSE(merge_heartbeats(encode_with_lists({}, "\xff"), *merged));
}

// Release 0.7 sends the fields in the order of their numbers.
TEST(HeartbeatLists, ThatComeEarlierAreDecodedEachTime) {
  const std::string split = encode_with_lists({}, encode_lists(with_lists()));
  const std::string whole = encode_control(with_lists(6));
  LastLists last;
  last.remember(split);
  last.remember(whole);
  EXPECT_FALSE(last.decode_rest(whole));
  EXPECT_FALSE(last.decode_rest(split));
}

}  // namespace
}  // namespace farheap::protocol
