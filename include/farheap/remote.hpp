// Running operations where a vector's or a map's objects are, instead of fetching them.
//
// Resident objects are processed in this process, so a result includes its unsaved writes. Each
// object counts once, even if a server fails meanwhile. Single writes that overlap a call may or
// may not be seen. A call over a whole map sees all of a group or none. A call throws `UsageError`
// if its container is removed or its vector is cut short meanwhile. All calls are thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/agent.hpp"
#include "farheap/dataframe.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/record_field.hpp"
#include "farheap/vector.hpp"

namespace farheap {

namespace detail {
FrameView view_of_chunks(const ObjectSpace& space, std::uint64_t chunk_records,
                         std::function<std::uint64_t()> size,
                         std::function<std::uint64_t()> chunk_cuts,
                         const std::vector<FieldPlace>& fields);
FrameView view_of_entries(const ObjectSpace& space, const std::vector<FieldPlace>& fields);
}  // namespace detail

/// A row for each element, and a column for each field. The view offers every dataframe query.
template <class T, std::size_t kChunkBytes, std::same_as<RecordField<T, false>>... Fields>
FrameView view_of(const Vector<T, kChunkBytes>& vector, const Fields&... fields) {
  static_assert(sizeof...(fields) > 0 && !Encoded<T>, "agents cannot run a Codec");
  const auto shared = std::make_shared<const Vector<T, kChunkBytes>>(vector.share());
  return detail::view_of_chunks(
      vector.space(), Vector<T, kChunkBytes>::kChunkElements,
      [shared] { return shared->settled_size(); }, [shared] { return shared->chunk_cuts(); },
      {fields.place...});
}

/// A row for each entry, in no order. A query first flushes the heap if the map has unsaved writes.
template <class K, class V, class... Records, bool... kInKey>
FrameView view_of(const HashMap<K, V>& map, const RecordField<Records, kInKey>&... fields) {
  static_assert((std::is_same_v<Records, std::conditional_t<kInKey, K, V>> && ...),
                "name a part of the key with key_field(), and of the value with field()");
  static_assert(sizeof...(fields) > 0 && (!Encoded<Records> && ...), "agents cannot run a Codec");
  return detail::view_of_entries(map.space(), {fields.place...});
}

/// Up to `length` bytes from `offset` of one object, without fetching the rest. Empty if there is
/// no such object.
std::optional<std::string> read_part(const ObjectSpace& space, std::string_view key,
                                     std::uint64_t offset, std::uint64_t length);

/// The same for the stored bytes of a map's value.
template <class K, class V>
std::optional<std::string> read_part(const HashMap<K, V>& map, typename HashMap<K, V>::Key key,
                                     std::uint64_t offset, std::uint64_t length) {
  std::string scratch;
  return read_part(map.space(), detail::bytes_of_key<K>(key, scratch), offset, length);
}

/// An agent of a plug-in that every server has loaded.
struct AgentCall {
  std::string name;
  std::string arguments;
};

/// Runs on the calling thread, once for each partial result.
using OnPartial = FunctionRef<void(std::string_view partial_result)>;

/// Runs an agent over the objects with these keys, each once, skipping any that do not exist.
/// `local` is the same agent linked into this program. It takes the resident ones, and those that a
/// server was working on when it died.
void call_agent(const ObjectSpace& space, const AgentCall& call, std::span<const std::string> keys,
                AgentFactory local, OnPartial on_partial);
/// Runs an agent on the servers over every object of a container, such as a map's `space()`. It
/// first flushes the heap if the container has unsaved writes. If a server dies during the call, it
/// waits for the repair, and throws `Unavailable` if that outlasts the heap's timeout.
void call_agent(const ObjectSpace& space, const AgentCall& call, OnPartial on_partial);

}  // namespace farheap
