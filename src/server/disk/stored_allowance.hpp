// A server's last allowance, as its disk holds it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/server_control.hpp"

namespace farheap::server {

std::string encode_stored_allowance(const protocol::Allowance& allowance);
/// Empty when the bytes are malformed.
std::optional<protocol::Allowance> decode_stored_allowance(std::string_view bytes);

}  // namespace farheap::server
