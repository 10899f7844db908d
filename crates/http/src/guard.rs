//! Keeps web pages and other local users out.

use std::net::IpAddr;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use headers::authorization::Bearer;
use headers::{Authorization, HeaderMapExt, Host};
use hyper::StatusCode;
use hyper::header::{self, HeaderName};

use crate::failure::{Failure, set_header};
use crate::{GatewayOptions, Request, Response, Result};

/// Stop a browser from rendering, sniffing, embedding or caching a response.
const PROTECTIVE_HEADERS: [(HeaderName, &str); 4] = [
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CONTENT_SECURITY_POLICY, "default-src 'none'; frame-ancestors 'none'; sandbox"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
    (header::CACHE_CONTROL, "no-store"),
];

/// Refuses a request that a web page may have caused.
pub(crate) fn check_origin(request: &Request, options: &GatewayOptions) -> Result<()> {
    let headers = &request.headers;
    // `none` marks a URL that the user typed.
    if headers.contains_key(header::ORIGIN)
        || headers.contains_key(header::REFERER)
        || headers.get_all("sec-fetch-site").iter().any(|site| site != "none")
    {
        let message = "a request with Origin, Referer or Sec-Fetch-Site may come from a web page";
        return Err(Failure::new(StatusCode::FORBIDDEN, "browser_request", message));
    }
    let host = headers.typed_get::<Host>();
    let host = host.filter(|_| headers.get_all(header::HOST).iter().count() == 1);
    let host = host.ok_or_else(|| Failure::from_bad_request("expected one valid Host header"))?;
    // DNS rebinding needs a name that the page's author controls, so an address is always safe.
    let name = request.uri.host().unwrap_or(host.hostname());
    let mut allowed_names = options.allowed_hosts.iter().map(String::as_str).chain(["localhost"]);
    if name.trim_matches(['[', ']']).parse::<IpAddr>().is_err()
        && !allowed_names.any(|allowed| allowed.eq_ignore_ascii_case(name))
    {
        let message = "Host must be an IP address, localhost or a name given to --allow-host";
        return Err(Failure::new(StatusCode::MISDIRECTED_REQUEST, "unknown_host", message));
    }
    Ok(())
}

/// Refuses a request without the gateway's bearer token.
pub(crate) fn check_token(request: &Request, options: &GatewayOptions) -> Result<()> {
    let is_valid = |header: Authorization<Bearer>| {
        verify_slices_are_equal(header.token().as_bytes(), options.token.as_bytes()).is_ok()
    };
    if !options.token.is_empty() && request.headers.typed_get().is_some_and(is_valid) {
        return Ok(());
    }
    let message = "this URL needs the Authorization header from the gateway's token file";
    let failure = Failure::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
    Err(failure.with_header(header::WWW_AUTHENTICATE, "Bearer realm=\"truckee\""))
}

pub(crate) fn add_protective_headers(response: &mut Response) {
    PROTECTIVE_HEADERS.into_iter().for_each(|(name, value)| set_header(response, name, value));
}
