// Reads a page that another server has sent, and holds it to the request that it answers.
//
// A server whose disk has failed leaves some requests unanswered, so the order of replies proves
// nothing. A page can be opened only with its request.
#pragma once

#include <optional>
#include <string_view>

#include "protocol/data_messages.hpp"
#include "server/store/table.hpp"

namespace farheap::server {

/// What a pull asked for. No other request on its connection may have had that ID.
struct AskedPage {
  enum class Kind : std::uint8_t {
    kRestOfShard,
    kStretch,
    kList,  // The cursor is the sender's own.
  };

  /// Any other request than a pull is for no heap's page.
  static AskedPage of(const protocol::DataRequest& request);

  /// Whether an object with one of these hashes can be in the page.
  bool covers(protocol::ContainerId container, HashRange hashes) const;
  /// Whether the page can end there.
  bool may_end_at(protocol::ContainerId container, std::optional<std::uint64_t> next) const;

  std::uint64_t id = 0;
  Kind kind = Kind::kList;
  protocol::Pull from;
  std::optional<std::uint64_t> until_hash;
};

/// Gives an `ObjectPage`'s objects one at a time. Decoding it whole would keep reads waiting.
class PageDecoder {
 public:
  /// Empty unless the frame is an `ObjectPage` with that request's ID.
  static std::optional<PageDecoder> open(std::string_view frame, const AskedPage& asked);

  const AskedPage& asked() const { return asked_; }
  protocol::Version saved() const { return saved_; }
  bool has_objects() const { return objects_left_ > 0; }
  /// Both are false if the page is malformed, or strays from what was asked.
  [[nodiscard]] bool next(protocol::StoredObject& object);
  [[nodiscard]] bool finish(std::optional<std::uint64_t>& next_hash,
                            protocol::ContainerId& next_container);

 private:
  PageDecoder(std::string_view frame, const AskedPage& asked) : reader_(frame), asked_(asked) {}

  protocol::WireReader reader_;
  AskedPage asked_;
  protocol::Version saved_;
  std::uint32_t objects_left_ = 0;
};

}  // namespace farheap::server
