// The records of a TLS 1.3 session whose handshake is over: RFC 8446, sections 5.2 to 5.5 and 7.
//
// OpenSSL's own would tie the two directions to one thread, and copy each byte three times. These
// share nothing, and the cipher is their only pass over the bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "transport/gcm.hpp"
#include "transport/openssl.hpp"

namespace farheap::transport {

inline constexpr std::size_t kRecordBytes = 16384;

/// One direction's key, and the number of its next record.
class TrafficKey {
 public:
  explicit TrafficKey(const Sha256Digest& secret) : secret_(secret) { derive(); }
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  Gcm& gcm() { return *gcm_; }
  Gcm::Nonce take_nonce();
  void update();

 private:
  void derive();

  Sha256Digest secret_;
  std::unique_ptr<Gcm> gcm_;
  Gcm::Nonce iv_{};
  std::uint64_t sequence_ = 0;
};

class RecordSealer {
 public:
  /// A record's header, type and tag, and a change of key before it.
  static constexpr std::size_t kMostAddedBytes = 49;
  /// Gives the next part of a text, of at most so many bytes.
  using NextPart = FunctionRef<std::string_view(std::size_t most_bytes)>;

  RecordSealer(const Sha256Digest& secret, std::uint64_t records_per_key)
      : key_(secret), records_per_key_(records_per_key) {}

  /// Each writes a record to `output`, and returns its end. A text has at most `kRecordBytes`.
  char* seal(std::size_t text_bytes, NextPart next_part, char* output);
  char* seal_bad_record_alert(char* output);
  char* seal_close_notify(char* output);

 private:
  char* seal_as(char type, std::size_t text_bytes, NextPart next_part, char* output);
  char* seal_as(char type, std::string_view text, char* output);

  TrafficKey key_;
  const std::uint64_t records_per_key_;
  std::uint64_t records_ = 0;
};

class RecordOpener {
 public:
  /// A record's text, type and padding.
  static constexpr std::size_t kMostOpenedBytes = kRecordBytes + 1;
  enum class Ending : std::uint8_t { kClosed, kBadRecord };

  explicit RecordOpener(const Sha256Digest& secret) : key_(secret) {}

  /// Writes the text of each record that `input` completes, and returns the end of those. `output`
  /// needs room for the input and `kRecordBytes` more. Nothing is opened after an ending.
  char* open(std::string_view input, char* output);
  std::optional<Ending> ending() const { return ending_; }

 private:
  /// Of the record that starts so, or of its header if even that is not all there.
  std::size_t record_bytes(std::string_view start);
  char* open_record(std::string_view record, char* output);

  TrafficKey key_;
  std::string unfinished_;
  std::optional<Ending> ending_;
};

}  // namespace farheap::transport
