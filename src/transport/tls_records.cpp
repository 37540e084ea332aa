#include "transport/tls_records.hpp"

#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/check.hpp"

namespace farheap::transport {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kRecordHeaderBytes = 5;
/// The outer type and the version. The length follows, high byte first.
constexpr std::string_view kRecordHeaderStart = "\x17\x03\x03";

constexpr char kAlertType = 21;
constexpr char kHandshakeType = 22;
constexpr char kDataType = 23;

constexpr std::string_view kCloseNotify = "\x01\x00"sv;
constexpr std::string_view kBadRecordAlert = "\x02\x14";
/// It asks for no update in return. No release sends any other message after the handshake.
constexpr std::string_view kKeyUpdate = "\x18\x00\x00\x01\x00"sv;

/// HKDF-Expand-Label with no context, for at most one block.
void expand_label(const Sha256Digest& secret, std::string_view label,
                  std::span<unsigned char> result) {
  std::string info{'\0', static_cast<char>(result.size()), static_cast<char>(label.size())};
  Sha256Digest block = hmac_sha256(secret, info.append(label).append("\x00\x01"sv));
  std::copy_n(block.begin(), result.size(), result.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

}  // namespace

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TrafficKey::derive() {
  Gcm::Key key{};
  expand_label(secret_, "tls13 key", key);
  expand_label(secret_, "tls13 iv", iv_);
  gcm_ = Gcm::make(key);
  OPENSSL_cleanse(key.data(), key.size());
  sequence_ = 0;
}

void TrafficKey::update() {
  expand_label(secret_, "tls13 traffic upd", secret_);
  derive();
}

Gcm::Nonce TrafficKey::take_nonce() {
  Gcm::Nonce nonce = iv_;
  for (std::size_t i = 0; i < sizeof sequence_; ++i) {
    nonce[nonce.size() - 1 - i] ^= static_cast<unsigned char>(sequence_ >> (8 * i));
  }
  ++sequence_;
  return nonce;
}

char* RecordSealer::seal(std::size_t text_bytes, NextPart next_part, char* output) {
  FARHEAP_CHECK(text_bytes <= kRecordBytes);
  if (++records_ % records_per_key_ == 0) {
    output = seal_as(kHandshakeType, kKeyUpdate, output);
    key_.update();
  }
  return seal_as(kDataType, text_bytes, next_part, output);
}

char* RecordSealer::seal_bad_record_alert(char* output) {
  return seal_as(kAlertType, kBadRecordAlert, output);
}

char* RecordSealer::seal_close_notify(char* output) {
  return seal_as(kAlertType, kCloseNotify, output);
}

char* RecordSealer::seal_as(char type, std::string_view text, char* output) {
  return seal_as(type, text.size(), [&](std::size_t) { return text; }, output);
}

char* RecordSealer::seal_as(char type, std::size_t text_bytes, NextPart next_part, char* output) {
  const std::size_t length = text_bytes + sizeof type + kTagBytes;
  const std::string_view header(output, kRecordHeaderBytes);
  output = std::ranges::copy(kRecordHeaderStart, output).out;
  *output++ = static_cast<char>(length >> 8);
  *output++ = static_cast<char>(length);

  // Another core wrote the parts. A copy fetches them faster than the cipher would.
  char* end = output;
  for (std::size_t left = text_bytes; left != 0;) {
    const std::size_t copied = next_part(left).copy(end, left);
    end += copied;
    left -= copied;
  }
  *end++ = type;
  key_.gcm().seal(key_.take_nonce(), header, {output, end}, output, end);
  return end + kTagBytes;
}

char* RecordOpener::open(std::string_view input, char* output) {
  const auto take = [&](std::size_t most_bytes) {
    const std::string_view taken = input.substr(0, most_bytes);
    input.remove_prefix(taken.size());
    return taken;
  };
  while (!input.empty() && !ending_) {
    const std::size_t bytes = record_bytes(unfinished_.empty() ? input : unfinished_);
    if (ending_) break;
    if (unfinished_.empty() && bytes <= input.size()) {
      output = open_record(take(bytes), output);
      continue;
    }
    unfinished_.reserve(bytes);
    unfinished_ += take(bytes - unfinished_.size());
    if (unfinished_.size() == record_bytes(unfinished_) && !ending_) {
      output = open_record(unfinished_, output);
      std::string().swap(unfinished_);
    }
  }
  return output;
}

std::size_t RecordOpener::record_bytes(std::string_view start) {
  if (start.size() < kRecordHeaderBytes) return kRecordHeaderBytes;
  const unsigned char* header = as_unsigned(start.data());
  const std::size_t length = (std::size_t{header[3]} << 8) | header[4];
  if (!start.starts_with(kRecordHeaderStart) || length <= kTagBytes ||
      length > kMostOpenedBytes + kTagBytes) {
    ending_ = Ending::kBadRecord;
  }
  return kRecordHeaderBytes + length;
}

char* RecordOpener::open_record(std::string_view record, char* output) {
  const std::string_view sealed =
      record.substr(kRecordHeaderBytes, record.size() - kRecordHeaderBytes - kTagBytes);
  const bool is_authentic = key_.gcm().open(key_.take_nonce(), record.substr(0, kRecordHeaderBytes),
                                            sealed, output, sealed.data() + sealed.size());
  const std::string_view padded(output, is_authentic ? sealed.size() : 0);
  const std::string_view text = padded.substr(0, padded.find_last_not_of('\0'));
  const char type = text.size() < padded.size() ? padded[text.size()] : '\0';
  if (type == kDataType) return output + text.size();
  if (type == kHandshakeType && text == kKeyUpdate) {
    key_.update();
  } else {
    ending_ = type == kAlertType && text == kCloseNotify ? Ending::kClosed : Ending::kBadRecord;
  }
  return output;
}

}  // namespace farheap::transport
