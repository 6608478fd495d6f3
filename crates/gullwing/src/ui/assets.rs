//! The files of `app/src`, which are part of the binary.

macro_rules! embed_assets {
    ($($path:literal,)*) => {
        &[$(($path, include_str!(concat!("../../app/src/", $path)))),*]
    };
}

const ASSETS: &[(&str, &str)] = embed_assets![
    "controls/buttons.js",
    "controls/feedback.js",
    "controls/forms.js",
    "controls/identity.js",
    "controls/pages.js",
    "controls/scanner.js",
    "controls/surfaces.js",
    "dom.js",
    "drafts.js",
    "errors.js",
    "files.js",
    "i18n.js",
    "icons.js",
    "index.html",
    "input.js",
    "locales/en.js",
    "logo.svg",
    "main.js",
    "photos.js",
    "rpc.js",
    "store.js",
    "styles/base.css",
    "styles/controls.css",
    "styles/conversation.css",
    "styles/layout.css",
    "views/attachment.js",
    "views/composer.js",
    "views/contacts.js",
    "views/conversation.js",
    "views/conversation_settings.js",
    "views/groups.js",
    "views/invitations.js",
    "views/lock.js",
    "views/message.js",
    "views/notices.js",
    "views/recovery.js",
    "views/search.js",
    "views/secrets.js",
    "views/send_file.js",
    "views/settings.js",
    "views/setup.js",
    "views/shell.js",
    "views/sidebar.js",
    "views/timeline.js",
    "views/tip_lines.js",
    "views/tokens.js",
    "views/unlock.js",
    "views/warnings.js",
    "views/wipe.js",
];

/// Returns the media type and the content of the file at the URL path `path`.
pub(super) fn find_asset(path: &str) -> Option<(&'static str, &'static str)> {
    let name = if path == "/" { "index.html" } else { path.strip_prefix('/')? };
    let (_, content) = ASSETS.iter().find(|(other_name, _)| *other_name == name)?;
    let media_type = match name.rsplit_once('.')?.1 {
        "html" => "text/html; charset=utf-8",
        "css" => "text/css; charset=utf-8",
        "svg" => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    Some((media_type, content))
}
